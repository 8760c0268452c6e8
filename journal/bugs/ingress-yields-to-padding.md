# A full relay slowed its media to make room for padding

**Finder.** The simulation, in seeds 5000081 and 6005438 of earlier builds.

**Symptom.** A relay whose ingress was full, as after another's failure, got 69 to 79 of 92 Mb/s for its media, and a viewer stalled.

**Cause.** Origins spread a region's padding over its relays, and spare one only if it has a queue. The relay drained any queue by slowing its media, so the origins never
saw one.

**Fix.** While media uses its whole pacing rate, an ingress keeps 97% of it up to a queue of 25 ms. Seeds have other histories after any change, and about one
relay failure in 5,000 had stalled, so no sweep proves this fix. 6,000 seeds with single faults had no stall.

**Test.** `PaddingPriorityTest.MediaThatFillsAnIngress...`.

**Cost.** Reads of a full relay can wait up to 25 ms longer.
