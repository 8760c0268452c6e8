# Cache windows

Windows are the only way in which a relay chooses what to cache, apart from pins. [The manual](../docs/cache.md) has the rules. The last commit with the choice of
popular titles, and with the switch `cache_windows`, is the parent of "Cache windows of long titles by default".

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
| `AudienceIndex`, `DemandEstimator` | Viewers by clock origin, bursts, refusals, and the cohorts that seeks will reach |
| `WindowPolicy`, `AccelerateWindows` | Which cohorts get copies and which lose them, catching up, and moves off full origins |
| `CachePolicy` | Starts, slows and evicts fills, and keeps the pins |
| `CheckWindows` | From the log alone, follows the fastest fetch that the reserved rate and buffer permit, and compares it with the readers' last splices. It does not know the planned head; a wrong one shows as a stall |
| The relay | With `is_cache_window`, it discards all but the newest bytes. A reader holds a shared lock while it writes, and one behind the tail is reported as off plan |

The log has two more fields, `cohort_start_us` and `cohort_span_us`. Older records lack them, and so are whole copies.
A window reserves a constant rate, so the ledger needed no change. Cached streams reserve no relay buffer:
3,000 of them at 5 Mb/s would reserve more than 4 GiB for bytes that they never hold.

Considered and not built: a whole lowest rendition beside a window of the top keeps every guarantee of a pause, but takes 1.35 GB of a two-hour film at
6 Mb/s on each relay, and fails for longer titles. Static segments would move every viewer between relays every few minutes.

### Seeks

A seek out of a window first waited, with a constant stated wait of 30 s, and took 65 to 546 s on full origins. Unlike a whole copy, a window has no fill on its way to
the new position, so no wait can be stated. Such a seek is now a forced change, like a failover, and titles that exceed their origins get the lowest rendition at every position.
That needed no spans of its own: a copy with only its lowest fill is valid, and takes a fifth of the memory and of the origin rate.

| Last resort when the floors are at their limit | All of 400 simulated viewers seek within 5 s; three origins of 100 Mb/s, and relays of 400 MiB |
|---|---|
| A refusal with `no_capacity` | 57 viewers gave up after 120 s, and lost their streams |
| `suspended`, and after 10 s the rest of the link | None is lost; the longest seek takes 20 s. With 300 viewers, one had since moved to an origin, and got a startup of 193 s at its floor |
| The same options for direct viewers of such a title | 16 s at the 99.9th percentile |

So under a lasting overload, seeks take the margin for a drop. A limit on admissions would keep both, but would refuse most of a release for a mass seek that rarely comes.

## Measurements

`wavelength plan` at the full size, one run each: 40 origins, and 300 relays of 4 GiB. The last column includes [the planned downgrades of scenes](../docs/admission.md), without which the relays'
egress refused 32% of the second case and 51% of the fifth. A *tenth* has one region of 30 relays, a tenth of the load and of the origins' rate, and a fifth of the titles.

| Case | 0.3.0 | Windows |
|---|---|---|
| 100,000 plays of two hours at 2 Mb/s in 30 s: refused | 97,581 | 0 |
| 60,000 plays of 45 minutes at 6 Mb/s in 30 s: refused | 59,146 | 327; 2.9% of the viewers are below the top |
| 100,000 plays in 10 s beside 100,000 viewers: refused | 50% | 0, and all are at the top |
| 100,000 plays in 30 s beside 140,000 viewers: refused | 77% | 0, and all are at the top |
| 80,000 plays of two hours at 6 Mb/s: refused | 99% | 0. Only 94 to 97% are at the top from 100 to 350 s, and all from 500 s on. The longest startup is 2.4 s |
| 400,000 viewers and 10,000 plays a second: viewers at the top | 343,540 | 939,422, in 265 s of CPU time |
| Three hours of films at 6 Mb/s: viewers at the top | 52,374 | 9,370 in a tenth, of 9,665 viewers, with the relays' egress 89% reserved on average. The full size has no result |
| `six_hour_evening.toml`: viewers; egress played | 20,036; 93.3% | 20,102; 93.6% |
| Not tuned to: 4,900 plays of a film at 17 Mb/s with 32 and 64 MiB clients, 10 seeks and 6 long pauses an hour, 20 relays of 8 GiB | | 0.2% refused; 89% at the top at worst, and all after 9 minutes |
| Not tuned to: two titles of 2.5 to 4 hours take 9,300 plays in 15 minutes, on 24 relays and six origins of 2 Gb/s | | 53% refused, and half of the viewers are below the top. By estimate, the caches hold a third of the cohorts |

At 50% load, [nginx with a cache of the same size](../docs/compare-hls.md) carries a release as well, since its viewers request the same segments within a minute.

The fifth case is limited by its origins. Two copies of the title in ten regions are 1,080 Gb, and fills may take about 9 Gb/s beside the release's own windows, because they count as floors.

Real processes on `regional`, with a relay kill and a 40% drop of another relay's egress, on four cores of a busy machine:

| Case | Admitted | Violations |
|---|---|---|
| `scenarios/film_release.toml` | 3,959 of 4,000; 473 at 0.3.0 without faults | 0 |
| `scenarios/release_on_busy_origins.toml` | 5,373 of 7,130. Of the refusals, 1,636 were `no_cpu_time` and 121 `no_capacity`. `simulate` admits 7,026 | 0 |
| The same with a third of the viewers and origins, and 6 relays | 2,237 of 2,353. All refusals came in the first 40 s, before nearly all of the release | 0 |
| `benchmarks/ingested_release` | 599 of 600 | No stall or frame error. The checker does not know ingested titles, so the reservations were not checked |

## What each change gained

| Change | Effect |
|---|---|
| First version: windows for the next 4 s of plays, by mean rate | 37,981 of the 60,000 plays refused. Direct streams had the origins within 0.5 s, and the windows then waited for departures |
| A burst estimate with a time constant of 100 ms, a horizon of 20 s, and peak rates | In a tenth, redirects fell from 78% to 9%, and queue timeouts from 2,950 to 178. Admissions did not rise: that was the egress bound, which we had not yet seen |
| Spans chosen so that a copy fits a quarter of the cache, a steady speed of 1.5 instead of 1.25, and a last slot for large cohorts | A tenth of 10,000 plays a second: from 60,941 to about 94,700 viewers. Cohorts of 10 to 100 viewers had filled every cache before the release. The three were not measured separately |
| A seek out of a window yields to waiting windows, at any priority | No clear gain: in the tenth of the long release, the longest wait went from 216 to 214 s, and the fewest viewers at the top from 3,504 to 3,466. It is kept because such seeks took the spare that the windows need |
| A test of the origins' present load before a waiting viewer's search | No gain where the floors or a later peak are the limit; removed |
| A backoff of those searches, up to 5 s | `plan` of the tenth of 10,000 plays a second took 123 s instead of 261 s. [Waking the waiters](wait-lists.md#waking-instead-of-polling) followed |
| Forced seeks and seek copies | The longest startup in the tenth of the long release fell to 0.8 s. But only 75% stayed at the top: the lowest fills fragmented the caches, and each top fill that lacked origin rate left another behind |
| Seek copies on the relays with the most free slots, no further copy after a shortage, and `max_cache_fraction` 0.75 | All at the top after 10 minutes. With displacement and the next row, the tenth of the evening rose from 6,096 to 9,201 viewers. They were not measured separately. The span of a film grew from 192 to 416 s, because its most demanding scene adds about 300 MB to each window |
| Refused plays raise a cohort's rank, and only those of the last 20 s its egress; smoothing leaves the unused cache free | Five minutes of refusals had counted as one burst, whose eight copies took the slots of the next cohort |
| Idle windows end after 20 s instead of 2 minutes, and claim only links that viewers fill | 5 of 500 simulation seeds had admitted nobody for a minute |
| Whole copies for titles of up to two slots; reverted | Their fast fills took full origins: 315 refusals in `release_on_busy_origins.toml`, and 138 after this reversion, the next row and the varying floors together |
| A slow window claims its catch-up rate, and seek windows open during the burst | 100,000 plays in 10 s: from 4,215 viewers below the top to none, together with that reversion |

## Renditions of small buffers

A copy had only the top and the lowest rendition, so an audience in between was not cached. `AudienceIndex` and `DemandEstimator` now count by the viewer's best rendition, and
each rendition of a cohort is a demand of its own. They share the title's span, and so the lowest fill. With 12,000 viewers of 1, 2 and 8 MiB on 30 relays, refusals fell from 32% to 19%,
and moved from the origins to the relays' floor limit, which all relays then reach.

## Catching up

The long release stayed at 94 to 97% for four minutes, although its windows need 1,040 Gb and its origins carry 19 Gb/s beside their spare. The fills counted as floors,
and at their least speed they already took the floor limit, so few were accelerated.

| Change | Fewest at the top |
|---|---|
| Before | 94.1% |
| The rate above `kMinFillSpeed` is no floor | 96.1%. In the HD episode, from 2.9% below the top to none in the window |
| Each cohort's first window before any second one | 97.7% |
| With [varying sizes](window-memory.md), a rate of 4, 2 and 1 times the present size in 20 s | 95.9, 97.2 and 98.2% |

We expected faster windows to help, and did not trace why they do not.

## Remaining steps

1. Let relays fill from each other, which would cover a new title's positions sooner.
2. Run the fault matrices and TSan with a release.

[Window memory](window-memory.md) has the later work on the caches' capacity.
