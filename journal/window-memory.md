# Window memory

## Problem

Two cases missed their targets with [cache windows](cache-windows.md), and a dump of every relay and cohort during `plan` showed why.

| Case | Result | Cause |
|---|---|---|
| Three hours of HD films at the full size | 96,446 viewers at the top; the target is 100,000 | The relays kept 8.6% of their egress as spare, against 1.3% without caches: a cohort's backups all lie on its one other copy. Second copies also took half of the memory |
| Two titles of 2.7 and 4 hours take 9,300 plays in 15 minutes, on 24 relays and six origins of 2 Gb/s | 62% refused | The titles are 22 GB and the caches 72 GB, but each window reserved its most demanding minutes for all of its life. One title has a scene of 700 MB, so its span was 112 s |

## Options

| Option | Outcome |
|---|---|
| A backup copy with only the lowest rendition | Not built. A failover needs the rest of its GOP in the former rendition, and a plan reads either a cache or an origin |
| **An uncached backup** | The backup relay fetches from an origin, with the claims of a direct stream's backup. An origin's spare is the maximum over failures, and a popular title's origins already keep 11 to 35% for each other, so it costs them 2% more |
| A higher steady speed | Not built. It shortens the lead before a scene, but the window is as large once the scene is inside it |
| The leader resizes windows ahead of their scenes | Not built. A window would not grow while the leader is down |
| Constant claims that sum to the peak of a relay's windows | Not built. Each eviction would have to raise the others' claims |
| **A size for each 16 s, in the reservation and the plan** | One byte each, so 480 bytes for two hours. The relay keeps the newest bytes up to that size, so a late window never exceeds its claim. The buffer's ledger was a time series already |

## What each change gained

One `plan` run each. The tenth is one region with a tenth of the load and of the origins' rate. There, `kMaxUncachedBackupFraction` was multiplied by ten where marked, to choose as the full size does.

| Change, cumulative | Two titles: not admitted | Evening: fewest at the top |
|---|---|---|
| Before | 61.6% | 9,638 in the tenth; 96,446 |
| Uncached backups, and one copy for small cohorts | 54.2% | 9,708; 9,979 (marked). The spare fell to 3.3% |
| Copies of 1.5 slots, the eventual size of a cohort for its first copies, and a ranking that counts existing copies; not measured separately | 35.4% | 102,088 at the full size |
| Varying sizes | 16.5% | |
| The ranked copies take 55% of the caches instead of 67.5%; 50% gave 21.3% | 13.4% | 10,382 (marked) |
| A cohort that plays are still joining may take last slots for further copies | 6.9% | |
| A cohort counts on 80% of a relay's free egress instead of 50%, so it takes fewer copies | 4.5% | |
| An uncached backup changes to a second copy that reaches it. Without that, a unit test's origins kept the spare and refused plays | 5.0% | [The full size](../docs/performance.md#releases) |

Two more attempts failed. A displacement whenever a joinable cohort lacks egress gave 6.1% instead of 4.5%. Without the copies of 1.5 slots, varying sizes gave 20.2% instead of 13.4%.
The constants were chosen on the case with two titles, and neighboring values differ by several points, so it is no longer an untuned case.

| Made up after the tuning: not admitted | Before | After |
|---|---|---|
| Three titles of 100 to 167 minutes take 8,000 plays | 40.5% | 1.4% |
| Two premieres in a catalog of 60, two regions, clients of 2, 4 and 32 MiB | 11.5% | 0.7% |
| 240 plays, 60% from bookmarks, on origins of 100 Mb/s and relays of 512 MiB; not traced | 37.1% | 36.7% |

The last case also ran on real processes with a relay kill: 52 failovers, and no violation.

## Open

- If the ledger time omits an outage of over 16 s, the windows from before it reach their peaks earlier than reserved.
- The head of a window now stays near its least offset, where it used to run minutes ahead in quiet scenes. A late fill therefore affects its readers sooner.
- A stream that finds neither a second copy nor origin spare has no backup, and makes no claim on the origin.
