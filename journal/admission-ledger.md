# The ledger: representation and speed

## Problem

`profile` must check, for every resource, every future second and every single node failure, that
load plus moved backups fit. The target for one core is 20,000 admissions and 20,000 releases a
second, of which the planner was to take 20 µs a pair. **That target is missed: it takes about 52 µs.**

## Design

- Reserved load: a scalar sum of floors, one `int32` of excess for each second, and the maximum of
  each 16 s block (one cache line). A check reads slots only in blocks that fail the block test.
- Backup load: one block-level array for each pair of resource and failed node. A relay has at most
  64 backup partners, which bounds the number of pairs. The spare, their maximum, is raised eagerly
  and lowered lazily, only for blocks in which a check fails.
- A value depends only on the reservation and the slot, so a release computes it again and subtracts.
  No stream stores its load.

Considered on paper only: a scalar remaining peak for each pair (estimated spare 5.1% with 30 relays,
against the 3.8% measured now, and it needs a timer for each stream); a spare pooled over the region
(no guarantee that the failed relay's schedules pack into it); a difference array (it touches almost
as many cache lines).

One bug came from breaking the third rule: backup origins got block maxima from which the past
seconds had been cleared, so a later subtraction left a remainder. The test that compares a restored
planner with the original found it.

## Roofline

A stream has about 3,600 s left. An admission and a release read and write 3 links × 14 KB × 2, and
about 25 block arrays of 1-2 KB: 130 KB, none of it in cache. At 16 GB/s that is 8 µs, plus an
estimated 100 dependent cache misses, 10 µs. So 20 µs was already the floor of this design.

## Trials

`planner_benchmark`, 300 relays, 200,000 streams. The machine was shared (load average 45-80 on 32
cores), and one binary varied between 48 and 79 µs.

| Version | Admit + release, µs | Refusal, µs | Drop under 5,000 streams, ms |
|---|---|---|---|
| Scalar loops | 206, 170 | 44, 36 | 956, 558 |
| Vectorized with run-time dispatch, cached peaks, hashed pairs, four relays compared if they have room (not timed separately) | 86 | 27 | 449 |
| Faster joins (see joins.md) | 53-61, once 90 | 11 | 180-310 |
| + headroom computed at each change | 53, 64, 77, 77 | | |
| + software prefetch of every array of a path | 48, 52, 52, 65, 79 | | |
| jemalloc with huge pages instead of the last two | 49, 60 | | |

The last three rows are within the noise, so their code was removed. With 3,000 relays, 400 origins
and 2,000,000 streams in one planner: 90 µs of CPU time and 3.9 GB.

Of the remaining time, the series operations take about 40%, allocation 12%, joins 11%, and cache
misses in the catalog and the tables most of the rest. Slots of 2 s would halve the series, and cost
0.3% of the viewers; viewers are the metric, so the slots stay at 1 s. Not built: seconds for the
next minutes only, with blocks beyond. It would save an estimated quarter, which does not reach the
target, and needs a list of streams for each link.
