# Padding kept streams from catching up after a shared link's drop

**Finder.** The drop matrix (`two_shards` on `regional`). The simulation does not show it, because its queues lose nothing.

**Symptom.** A few viewers stalled 5 to 11 s after a drop that had been cleared within a second: 2 of 38 runs, and 1 of 10 that logged every probe.

**Cause.** That run had the right limit, 555 of 574 Mb/s. The link's queue still stayed at its maximum of 80 ms for 12 s, and single paths delivered nothing for whole windows.
Short probes scatter, so about one long probe a second followed. Each took the delayed media for missing, and replaced it with padding: media got 430 to 520 Mb/s in long probes, and about 535
between them, with up to 538 reserved. The second shard plays no part that we could find. [A limit that is too high](high-estimate-explains-its-queue.md) causes more long probes.

**Fix.** Behind a queue of 50 ms, a path gets only the ordered padding, with 20 ms of it outstanding beyond the round trip. A probe of a lightly loaded link orders enough to keep it saturated.
In the run with the same seed, the queue was then mostly 30 to 60 ms. None of 12 runs had a violation, which is too few to show the rate of so rare a stall.

**Test.** `PathPaddingTest.PaddingDoesNotReplaceMediaThatALongQueueDelays`.

**Cost.** Not measured. Padding still takes about 8% of such a link.
