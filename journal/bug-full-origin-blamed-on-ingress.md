# Late delivery limited a healthy ingress behind a full origin

**Finder.** The developer of the links.

**Symptom.** 3 to 9 s after a drop of the only origin, a relay's ingress was limited to 11 to 40 of its 380 Mb/s: 2 of 6 real runs, and 12 of 72 simulated ones.

**Cause.** A link must carry 90% of its limit in media to explain a single late path. The origin was full, but padding took 15% of it.

**Fix.** A node reports whether its media uses its pacing rate. Its link then explains a single late path from 65% on, like several. In simulation, 1 of 72 runs remained.

| Rejected variant | False limits on `regional` | Effect on a real bottleneck of one path, on `rural` |
|---|---|---|
| An explanation lasts for 800 ms | 4 of 24 instead of 6 | Not measured alone |
| Padding counts towards the 90% | 0 of 24 | Overcommitted for 5.8 to 8 s in 3 of 12 runs, instead of at most 3.9 s |
| Both | 0 of 24 | Also stalls in 4 of 12 runs with one origin |

**Test.** `SharedLinkTest.AnOriginWhoseMediaWaitsForItsLinkExplainsItsOnlyLatePath`.

**Cost.** A new field of `LinkCapacity`, which nodes of 0.2.0 leave false. A real bottleneck of one path took over 5 s in 2 of 48 simulated runs instead of 1.
With a single full origin it can stay unlimited for over 17 s, without a stall: 4 of 48 runs, before and after.
