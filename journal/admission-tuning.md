# Filling the links

## Problem

`profile` should carry twice the viewers of `peak`, and play video at 90% of the goodput in the steady
state (85% with origin links as the bottleneck), with backups and without refusing mainly large titles.

Unless stated, figures are single seeded runs of `wavelength plan`: 30 relays of 1.5 Gb/s, generated
titles of 1.2-2.8 Mb/s, 4 MiB clients, more demand than capacity. *Steady* is the second hour.
*Cold* is 60-120 s after an empty start at 800 plays a second.

## What each part costs

Steady, 90.7% of the goodput is played. Each trial changes one thing.

| Part | Trial | Played | Cost |
|---|---|---|---|
| Backups | 30 regions of one relay | 94.2% | 3.5 points (one relay in 30 is 3.2) |
| Slack | not run; it scales the limit | | 3% |
| Seek headroom | none | 91.1% | 0.4 |
| Start tolerance of 0.5 s | none | 90.8% | 0.1; I had estimated 0.75 |
| Slots of 1 s | 0.5 s, 2 s | 90.8%, 90.5% | 0.1 |
| Placement | the first relay with room | 90.5% | comparing all gains 0.2 |

Reserved exceeds played by 1.9 points: floors, paused streams, and buffered video that a seek or a stop
discards.

## Decisions

**Seek headroom.** The queue fills every gap at once, so a seek found no room for its startup: 18,236
downgrades in two hours, and startups of up to 41 s. With 0.4% kept free: 578, and 0.8 s. Keeping new
backups out of it too raised the origin case from 86.0% to 87.3%.

**Choice of backup.** Cold, spare on relay egress: 4.1% when balancing the sum of curve rates, 3.9%
with mean rates, 3.6% with the ledger's own value for the next block (3.7% with the cheap copy that
is used). For 40 origins, choosing by that value and not by headroom cut the spare from 9.4% to 7.5%
(Zipf titles) and from 4.9% to 3.3% (even popularity). Also choosing the primary origin by its
effect on the spare gained nothing (78.9% played against 79.7%).

**Prefetching is not free.** I expected larger buffers to help. In a sum of hundreds of schedules the
peaks cancel anyway, and filling a buffer takes rate.

- Relay buffer: pricing the prefetch raised the cold origin case from 82.8% to 85.6%, and lowered
  buffer use from 93% to 29%.
- Client buffer, limited to a number of seconds at the mean rate:

| Limit | Viewers, cold | Played, steady |
|---|---|---|
| None | 18,380-18,440 | 90.7% |
| 17 s (chosen) | 18,590 | 90.7% |
| 14 s | 18,680 | 90.5% |
| 10 s | 18,950 | 89.9% |

With clients of 1, 4 and 16 MiB, 17 s raised the cold case from 84.7% to 86.8%.

**Downgrades.** At first a 40% drop could not be cleared on relay egress, in part because each stream
kept 2.5 s of guard time through the old rendition's last frames. It now keeps 1 s until the keyframe.
Then only 50-54% of the quality remained instead of 60%, because the lower rendition filled the
whole client buffer. With a limit on the seconds buffered, 60% remains.

**Queue.** Origin queues timed out 6-14% of their requests, because the head of any queue could use
any origin. Letting a request use an origin only if no older one waits for it gave 0.03% (cold; 3-5%
steady). On three small relays, 7% timed out with a safety factor of 1.3, and under 5% with 2.

**Premieres.** Fills were first started by the periodic task, and a burst could fill the origins before
it ran; they are now reserved by the request that makes the title popular. A region's first two
copies run faster, to serve seeks. For `scenarios/premiere.toml`:

| Their share of an origin's headroom | Viewers (premiere at 0 s, 20 s) | Refused seeks |
|---|---|---|
| As the other copies | 11,957, 12,480 | 647, 549 |
| 15% (chosen) | 11,966, 10,739 | 312, 212 |
| 35% | 11,841, 8,264 | 103, 28 |

With 35%, viewers first collapsed to 4,420: a request that the few caching relays could not take
waited at the head of the region's queue. It now waits for its origin. Relay egress fills to only
about half in a premiere, because its viewers reach each demanding scene together.
[Seeks ahead of a fill](seeks-ahead-of-a-fill.md) later replaced these fill rates.

## On the testbed

`wavelength bench`, `byte_scale` 1/16, a shared machine, one run each, a relay kill after the window,
no violation:

| Scenario | `profile` | Played | `peak` | Ratio |
|---|---|---|---|---|
| `full_relays.toml` | 19,438 | 89.6% | 9,470 | 2.05 |
| The same on real traces | 18,602 | 86.9% | 9,274 | 2.01 |
| `full_origins.toml` | 17,532 | 85.9% | | |
| `premiere.toml` | 11,608 | | | |

The `peak` figures come from running all four `full_relays` clusters at once. That overloaded the
machine: both `profile` runs had hundreds or thousands of violations, and were repeated alone.

## Peaks that are minutes ahead

On real traces, later `bench` runs gave 1.99 times the viewers of `peak`, and `plan` had 3.3% of the
relays' goodput neither reserved nor spare. A dump of the ledger at 112 s showed why: 28 of 30 relays
had their peak in the same block, 64 s ahead. Viewers of a popular title who start together reach its
demanding scenes together. Relays were ranked by the next 32 s, so the four that a request tried were
often those with no room at that peak, while others had over 2%.

Figures are from `plan` on real traces, for seeds 1 and 2. Each trial is by itself, except that those
below the third row include it.

| Trial | `full_relays` viewers | `full_origins` played | Kept |
|---|---|---|---|
| Before | 18,727; 19,151 | 85.4; 84.9% | |
| Try all 30 relays | 18,942; 19,442 | 85.4; 84.9% | No: the next gains as much with 4 |
| Rank by the peak | 18,909; 19,431 | 85.3; 85.0% | Yes |
| Last hop: price each stored schedule of 17-34 s by the link's load | 19,031; 19,447 | | Yes |
| The same from 8 s, with each schedule joined and the actual relay | 19,068; 19,468 | | No: several joins a play, and less buffered video |
| The same from 8 s, without joins | 18,346; 18,747 | | No |
| Origin hop: price each curve point | | 86.0; 85.8% | Yes |
| No prefetch into the relay | | 84.5; 83.8% (without the ranking) | No |
| Backups by the peak of their pair, not its next block | 18,917; 19,446 | 85.4; 84.8% | No |
| Seek headroom only in the next 32 s | 18,955; 19,473 | | No: 20-70 times the downgrades |
| All that were kept | 19,031; 19,447 | 86.2; 86.0% | |

Also kept: an origin is preferred if one of its backups carries little for it. With prices, that cut the
spare from 4.8% to 4.4% and gained 0.3 points, or 1.1 with Zipf titles. The earlier trial of this idea
had gained nothing. Links under half full are not priced, which costs nothing on relays and 0.1 to 0.3
points on origins.

What remains, as the viewers gained by removing one part (seed 1, real traces):

| Part | `full_relays` | `full_origins` | Why it stays |
|---|---|---|---|
| Backups | 4.3% | The spare is 4.3% of the goodput | P2 and P5 |
| Slack | 3.0% | 3.1% | The error of the capacity estimate. `peak` pays it too |
| Correlated viewers (trial: even popularity) | 1.7% | | The workload |
| Seek headroom | 0.4% | 0.5% | Without it, 324 and 955 downgrades instead of 9 and 53 |
| Start tolerance | 0.0% | 0.2% | |

**The ratio depends on the catalog.** The seed draws the titles, and so how much `peak` wastes:

| Seed | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Real: ratio; played by `peak` | 2.05; 43.3% | 1.95; 45.7% | 2.01; 44.4% | 2.03; 43.0% |
| Generated | 2.05; 43.7% | 1.84; 48.9% | 1.92; 46.4% | 1.88; 47.0% |

Slack and backups leave at most 93.8% to any policy, so no policy can double a `peak` that plays over
46.9%.

One `bench` run each on real traces, `byte_scale` 1/16, on a shared 32-core machine, had no violation:
`full_relays` carried 18,911 viewers and played 88.3%, and `full_origins` played 86.2%.

## Still short

- Cold, with Zipf titles, 40 origins and no cache fills, 79% is played. The origins of the most
  popular titles need a large spare, and every client is still filling its buffer.
- `bench`, 60-120 s after an empty start: 18,332 against 9,414 viewers, 1.95 times (before the 17 s
  limit). `scenarios/full_relays.toml` now measures 100-150 s, when most buffers are full.
