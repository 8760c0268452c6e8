# A link that had recovered stayed closed for its former queue

**Finder.** The model tester of the capacity fixes.

**Symptom.** A relay's egress lost 99% for 2 s. It had its limit back after 7 s, but stayed closed until 20 s. A crash of
the other relay in between moved all 90 protected streams to the lowest rendition.

**Cause.** [The longer wait behind a queue](resume-behind-second-queue.md) was computed once, at the dropped rate.

**Fix.** When a node's limit rises, the remaining wait shrinks in proportion, but not below twice its present queue
or the wait without a queue.

**Test.** `RenegotiationTest.ResumesStreamsOnceARecoveredLinkHasNoQueue`.

**Cost.** None.
