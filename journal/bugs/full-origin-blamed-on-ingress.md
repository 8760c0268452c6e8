# Late delivery limited a healthy ingress behind a full origin (partly open)

**Finder.** The developer of the links, and a model tester of the core.

**Symptom.** 3 to 9 s after a drop of the only origin, a relay's ingress was limited to 11 to 40 of its 380 Mb/s: 2 of 6 real runs, and 12 of 72 simulated ones.
The same followed the failure of one of two origins, and evicted that relay's cache fills: 5 of the tester's 19 runs, 0 of our 8, and 20 of 192 simulated ones.

**Cause.** A link must carry 90% of its limit in media to explain a single late path. The origin was full, but padding took 15% of it.

**Fix.** A node reports whether its media uses its pacing rate. Its link then explains a single late path from 65% on, like several. In simulation, 1 of 72 and 9 of 192 runs remained. We infer that one report without waiting media is enough for those.

| Rejected variant | False limits on `regional` | Effect on a real bottleneck of one path, on `rural` |
|---|---|---|
| An explanation lasts for 800 ms | 4 of 24 instead of 6 | Not measured alone |
| Padding counts towards the 90% | 0 of 24 | Overcommitted for 5.8 to 8 s in 3 of 12 runs, instead of at most 3.9 s |
| Both | 0 of 24 | Also stalls in 4 of 12 runs with one origin |
| Waiting media counts for 800 ms more | 0 of 24, and 1 of the 192 | With `regional` too: over 5 s in 6 of 48 runs, and stalls in 4 of 48 with one origin |

A false limit costs quality and a hidden bottleneck stalls films, so none was kept. Leaving the reads of cache fills out of the lateness was not tried.

**Test.** `SharedLinkTest.AnOriginWhoseMediaWaitsForItsLinkExplainsItsOnlyLatePath`, and an expected failure beside it.

**Cost.** A new field of `LinkCapacity`, which nodes of 0.2.0 leave false. A real bottleneck of one path took over 5 s in 3 of 48 simulated runs (at most 6.2 s) instead of 1.
With a single full origin it can stay unlimited for over 17 s, without a stall: 4 of 48 runs, before and after.
