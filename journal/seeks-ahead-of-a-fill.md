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

## First design: two fast copies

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

On `bench` (`byte_scale` 1/16), that design had a seek p99 of 16 s and 6.6 s with generated titles, and
52 s with real traces.

## Why it failed

`simulate` runs the scenario in a minute, and shows what `plan` does not. I printed the load of the
three origins by kind of stream.

- **The first 0.7 s.** Plays took 300 Mb/s of the origins before any fill could supply them, and kept it
  for 25 s. A fast fill got 30% of what was left, 22 Mb/s, and never more. With generated titles the
  second copy never started in one run, which then carried 3,931 viewers instead of 11,500.
- **Other titles.** When those plays moved to fills, the 16-minute fills of less popular titles took
  130 Mb/s of what they freed.
- **Two copies are too few.** Seeks accumulate for as long as the other fills run. In `plan`, seeks
  began to wait again after 120 s.

## Second design: seek copies

Each row adds to the one above. Slow seeks are those over 1 s, of about 1,600, in `plan` on real traces
with seed 1; viewers are those of the premiere at 60 s. The last column is for generated; real titles.

| Change | Slow seeks | Viewers | Seek p99 in `simulate`, s |
|---|---|---|---|
| Fills start at the normal rate, and three at a time are accelerated when capacity is free | 12 | 9,156 | 33; not recorded |
| The same without waiting for a probe (removed) | 7 | 8,914 | 5.4; 21 |
| Only one copy in five, two at a time; other titles yield; headroom of 0.2 | 0 | 6,258 | 0.83; not finished |
| Headroom of 0.05 | 0 | 8,474 | |
| Viewers move from a full origin to caching relays | 0 | 8,497 | 0.83; 0.83 |
| Fills leave only a third of the headroom, and a missing copy also closes the origins (chosen) | 0 | 8,491 | 0.83; 0.83 |

The headroom is that multiple of the lowest rendition's rate for each user of an unfinished fill.

- I first blamed the probes for the slow acceleration. The origins were simply full, and acceleration
  at a higher priority starved new copies: 1,500 to 2,900 viewers for a premiere at 20 s.
- Headroom alone can deadlock. Plays on relays without a copy hold the origin, and the copy that would
  free it does not fit: one seed had 597 viewers. The moves raised a premiere at 20 s from 3,879 and
  3,611 viewers to 6,334 and 5,530 (headroom 0.1, seeds 2 and 3). The last row raised generated titles
  from 3,975 to 7,503.
- Fills that ignore the headroom brought back 1 to 4 slow seeks in most seeds.

The design costs up to 5% of all viewers for a premiere at 0 s, and gains 14-55% for one at 20 s. Over
500 s, two of three seeds still had a startup of over 30 s.

One `bench` run on real traces (`byte_scale` 1/16, a shared machine) had no violation, and seeks took
0.84 s at p99 and 3.0 s at p99.9. The premiere had 8,523 viewers at the top rendition, 19.8 times the 430
that its origins could carry unshared. Generated titles gave 0.83 s, 1.8 s and 16.8 times, also with no
violation. An earlier run on an 8-core machine at 95-100% CPU had one
violation, whose cause was not traced.

## A locate without a reply for 8 s

The black-box client timed out on a locate after a seek (seed 830016: one origin, a 40% drop, Zipf
exponent 2). The first guess was that a change without free capacity was replanned forever. In four
more runs with a longer timeout, all eight calls that took over 4 s were seeks ahead of a fill, in the state
`paused` with stated waits of 5 to 48 s. One was still waiting after 8 s. That client omits `playing`, so it
is held like a stock player instead of getting 503 `suspended`. Nothing was changed.

The black-box checks do not model such a seek: they take its stated wait for a startup delay, and reported four
overflows in those runs. Measured from the relay's clock, which the protocol prescribes, there were none.

## Other faults found by reading

- After a switch, a relay read the frames before the keyframe from the origin, unreserved. It now
  takes them from the old rendition's fill, and the planner calls a stream cached only if it can.
- A stream paused ahead of a fill was moved onto it, and lost its origin floor.
- When a caching relay died, the streams that it backed got new backups with no capacity check.
- A forced seek could land on any caching relay, although it held no floor there.
