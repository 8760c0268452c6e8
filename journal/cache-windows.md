# Cache windows

**Status: behind `admission.cache_windows`, which is off.** It admits releases as well as unlimited origins would, but a viewer that seeks
into a cohort without a window can wait for minutes. Step 1 below must precede turning it on.

## Problem

A relay cached only whole titles, in half of its buffer. A release of two hours at 2 Mb/s had 98% of its plays refused beside idle relays, and one that
fitted lost up to 77%, because its first viewers took the origins before its fills began.

## Design

A playing stream's *clock origin* is the ledger time at which it would have begun the title, and is constant while it plays. Ledger time is cut into
intervals, and the streams of one interval are a `Cohort`. A window is a cache fill for one cohort. So whether a window can supply a stream
for the rest of the title is a comparison of two times, and a whole copy is the cohort of all streams.

| Part | Job |
|---|---|
| `WindowBounds`, `ComputeWindowSchedule` | The least buffer, from one backward pass over the keyframes, and the head's schedule. Both follow from the logged reservation |
| `CacheIndex` | A copy is a top and a lowest fill for one title, relay and cohort. A backup relay needs the same cohort |
| `AudienceIndex`, `WindowPolicy` | Viewers by clock origin, which cohorts get copies, bursts, acceleration, and moves off full origins |
| `CachePolicy` | Starts, slows and evicts fills, as before. With the switch it no longer chooses titles |
| The relay | With `is_cache_window`, it discards all but the newest bytes. A reader holds a shared lock while it writes, and one behind the tail is reported as off plan |

The log has two more fields, `cohort_start_us` and `cohort_span_us`. Older records lack them, and so are whole copies.
A window reserves a constant rate, so the ledger and the checker needed no change. Cached streams reserve no relay buffer with the switch on:
3,000 of them at 5 Mb/s would reserve more than 4 GiB for bytes that they never hold.

Considered and not built: a whole lowest rendition beside a window of the top keeps every guarantee of a pause, but takes 1.35 GB of a two-hour film at
6 Mb/s on each relay, and fails for longer titles. Static segments would move every viewer between relays every few minutes.

## Measurements

`wavelength plan`, one run each. *Bound* is the same scenario without a cache, and with origins and ingress that are never full.
A *tenth* has one region of 30 relays, a tenth of the load and of the origins' rate, and a fifth of the titles.

| Case | 0.3.0 | Windows | Bound |
|---|---|---|---|
| 100,000 plays of two hours at 2 Mb/s in 30 s: refused | 97,581 | 1,951 | 1,934 |
| 60,000 plays of 45 minutes at 6 Mb/s in 30 s: refused | 59,146 | 19,253 | 19,220 |
| 100,000 plays in 10 s beside 100,000 viewers: refused | 50% | 0 | |
| 100,000 plays in 30 s beside 140,000 viewers: refused | 77% | 0, but 1.2% of the viewers are below the top | |
| 80,000 plays of two hours at 6 Mb/s: refused | 99% | 51% in a tenth; 94% at the top in the worst of 12 samples over 10 minutes | 51% |
| 400,000 viewers and 10,000 plays a second, a tenth: viewers at the top | 33,184, with the switch off | 94,734 | |
| Not tuned to: two titles of 2.5 to 4 hours take 10 plays a second for 15 minutes, on 24 relays: refused | 80%, with the switch off | 20% | 0 |

**Two of these cases cannot be met by any cache.** Their viewers reach the title's most demanding scene together, where a stream needs over 3 times
its mean rate. A relay of 2.5 Gb/s is then full with 120 to 130 viewers of 6 Mb/s, while it plays 22 to 46% in the measurement window. More needs a planned downgrade
for that scene, larger client buffers, or starts that are minutes apart.

The three-hour HD evening and the full-size run of 10,000 plays a second have no result: `plan` was stopped on a shared core, after 8 minutes in a tenth of the first and after 15 in the second.

**The longest wait after a seek** was 65 to 214 s in the cases above that have seekers on full origins, and 546 s in the untuned one. There, 12 relays in each region
can, by estimate, cover a quarter of the two titles twice.

Faults: 36 simulated scenarios with 150 to 250 viewers on `regional` passed with four seeds, of which one on the final code. They kill, pause or cut the power of a relay, an
origin or the leader, or drop an egress or an ingress by 40 to 96%, 8 or 150 s into the release. `test_simulated_windows.py` keeps five.

`bench` on `regional`, at `byte_scale` 1/16, with a relay kill and a 40% drop of another relay's egress, on four cores that were saturated:

| Case | Admitted | Violations |
|---|---|---|
| 4,000 plays of two hours on 8 relays | 3,135; 473 at 0.3.0 without faults. `plan` admits 3,859 without faults, limited by the relays' egress | 0 |
| 5,000 plays beside 2,000 viewers on full origins | 5,589 of about 7,100. Of the 1,330 refusals, 1,203 were `no_cpu_time`. `plan` admits 7,032 | 0 |

## What each change gained

| Change | Effect |
|---|---|
| First version: windows for the next 4 s of plays, by mean rate | 37,981 of the 60,000 plays refused. Direct streams had the origins within 0.5 s, and the windows then waited for departures |
| A burst estimate with a time constant of 100 ms, a horizon of 20 s, and peak rates | In a tenth, redirects fell from 78% to 9%, and queue timeouts from 2,950 to 178. Admissions did not rise: that was the egress bound, which we had not yet seen |
| Spans chosen so that a copy fits a quarter of the cache, a steady speed of 1.5 instead of 1.25, and a last slot for large cohorts | A tenth of 10,000 plays a second: from 60,941 to about 94,700 viewers. Cohorts of 10 to 100 viewers had filled every cache before the release. The three were not measured separately |
| A seek out of a window yields to waiting windows, at any priority | No clear gain: in the tenth of the long release, the longest wait went from 216 to 214 s, and the fewest viewers at the top from 3,504 to 3,466. It is kept because such seeks took the spare that the windows need |
| A test of the origins' present load before a waiting viewer's search | No gain where the floors or a later peak are the limit; removed |
| A backoff of those searches, up to 5 s | `plan` of the tenth of 10,000 plays a second took 123 s instead of 261 s. With the switch off it takes 15 s |

## Remaining steps

1. **Seeks.** Admission counts on no capacity for a cached viewer's later seeks. Keep origin rate free in proportion to the viewers and to the uncovered
   part of the title, as `SeekCopies` does for whole copies. Then cover more: give the lowest rendition its own, longer spans, and let a floor backup
   hold only that window, which nearly halves the memory of a cohort. The stated wait of such a seek is a constant 30 s, and so often wrong.
2. A paused viewer that its window has passed has no floor on any source until `LeaveWindow` finds one. Step 1 should guarantee that too.
3. No copy is displaced for a larger cohort, so small cohorts keep their slots until their title ends. A window reserves its largest buffer for all of its life.
4. Planning time: failed searches of waiting viewers, upgrades and absorptions dominate. Waking waiters (see `wait-lists.md`) would end them.
5. Run the HD evening, the full size, the fault matrices, TSan, and a release of an ingested file. Let drawn simulation seeds use windows: their titles are too short now.
   The checker does not yet verify that a window holds its readers' bytes; `window_test.cc` does so from the plans.
6. Then turn the switch on, and delete the choice of popular titles from `CachePolicy`.
7. Not begun: floors over time for small client buffers, `replaces_stream`, the comparison with nginx, and the sizing guide for 6 Mb/s.
