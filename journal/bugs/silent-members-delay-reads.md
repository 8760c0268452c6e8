# Each new value without a checksum took 2 s with one reachable member

**Finder.** The model tester of the store's fixes. The fix of `journal/bugs/damage-under-running-etcd.md` caused it.

**Symptom.** With the controllers' connections to two of three members silent, an `ingest` took 12 s instead of 0.6 s.

**Cause.** Each comparison between the members waited for the whole timeout of both silent ones.

**Fix.** A client remembers for 30 s which members failed such a read. It still asks them, but waits only 100 ms, unless a checksum is wrong or
another member's reply differs.

**Test.** `ValueChecksumTest.MembersThatWereSilentDoNotDelayTheNextPlainValue`.

**Cost.** In that state a client still waits 2 s once in 30 s. If both members return and take over 100 ms to answer, values are not compared
for the rest of the 30 s.
