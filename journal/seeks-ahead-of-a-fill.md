# Seeks ahead of a cache fill

## Problem

A cached stream holds no floor on an origin link; that is what lets a premiere exceed its origins. So
a seek past an unfinished fill has no reserved source. In `scenarios/premiere.toml` such seeks were
refused, and clients retried: the seek p99 on `bench` was 80 s.

Letting them take the origins' spare gave a p99 of 3.7 s in `simulate`. But that spare backs the fills
on which thousands of viewers depend, and seeks were still refused once it was gone.

## Bound

The three origins have about 580 Mb/s beyond their spare. The lowest rendition on all 30 relays is
40 Gb, which takes 70 s even with nothing else on those links. Two copies take 13 s at 100 Mb/s each.
So early seeks must go to a few relays, and those need free egress.

## Trials

A seek now never takes the spare. As a last resort it is accepted as paused, with a stated delay.
Single seeded runs of `wavelength plan`; each cell is for a premiere at 0 s and at 20 s. Fast fills
take the given share of an origin's headroom. Kept egress is a fraction of the lowest rendition's rate
for each user of an unfinished copy.

| Fast fills | Kept egress | Top-rendition viewers | Waiting seeks | Longest startup, s |
|---|---|---|---|---|
| Top 15%, lowest at the same speed (before) | 0 | 11,879, 10,656 | 689, 418 | 110, 90 |
| Lowest 30% | 0 | 11,719, 8,620 | 583, 17 | 81, 25 |
| Lowest 30% | 0.2 | 11,531, 8,543 | 25, 1 | 35, 19 |
| Lowest 30% (chosen) | 0.5 | 11,448, 8,410 | 9, 0 | 2.9, 3.3 |
| Lowest 30% | 1 | 11,439, 8,456 | 11, 1 | 4.9, 1.4 |
| Lowest 15% | 0.5 | 11,890, 10,900 | 581, 272 | 79, 48 |
| Lowest 15% | 0.5, from 60 s before completion | 11,430, 10,738 | 29, 4 | 33, 31 |
| Lowest 25% | the same | 11,393, 9,857 | 15, 2 | 34, 3.3 |
| Lowest 30%, top 10% | 0.5 | 11,536, 8,334 | 150, 3 | 27, 5.8 |
| Lowest 30% on three relays | 0.5 | 11,305, 8,915 | 11, 0 | 7.2, 3.3 |
| Lowest 20% on four relays | 1 | 5,375, 7,670 | 19, 5 | 7.1, 1.8 |
| Lowest 30%, other lowest fills 4 times as fast | 0.5 | 9,797, 7,932 | 59, 5 | 34, 26 |

The choice costs 4% of the viewers at 60 s, and 21% if an unpinned premiere starts on loaded origins.
Seeks have priority over new requests, so we accept that. A title that was pinned in time pays nothing.

## Result

The longest startup is sensitive to small changes: with the final code, `plan` gives 6.7 s and 17.7 s.
One run of `bench` (`byte_scale` 1/16, a shared machine) had 11,582 top-rendition viewers, no violation,
and failovers of at most 0.31 s. Seeks took 0.81 s at the median, but **16 s at p99**, against a target
of 1 s. Why `bench` is worse than `plan` has not been established.

## Other faults found by reading

- After a switch, a relay read the frames before the keyframe from the origin, unreserved. It now
  takes them from the old rendition's fill, and the planner calls a stream cached only if it can.
- A stream paused ahead of a fill was moved onto it, and lost its origin floor.
- When a caching relay died, the streams that it backed got new backups with no capacity check.
- A forced seek could land on any caching relay, although it held no floor there.
