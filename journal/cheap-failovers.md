# The core thread during a group's failover

## Problem

At [the full size](full-size-with-failures.md), the loss of ten relays collapsed the shard. The leader logged 390 to 1,200 failovers a second, and plays were late in every region.
The target: in `leader_benchmark` with 35% of a CPU, all 6,800 failovers end within 2 s, and no play of another region is shed.

The benchmark lacked a controller's huge pages and its prefetching of streams, which it now has. That is no gain of the product, and "before" includes it.
All runs shared the machine with builds (load 100 to 290). Equal runs differed by up to a factor of two, so a step of under 0.3 s is not significant by itself.

## Where the time went

| Share of the core thread in the 10 s after the loss | Before | After the first four changes |
|---|---|---|
| Executing the ledger worker's backlog, or waiting for it | 18% | 6% |
| Writing plans for relays | 6% | Under 2% |
| Scans of all streams | 9% | 8% |
| New backups for the streams of other relays | 4% | 4% |

The search over plan options was not the cost: 96% of the failovers took the first option, on their reserved backup. A failover took 75 µs to plan, of which a third was the worker's backlog.
The dead relays' holds pushed the origins' *checks* over the threshold of a nearly full link, but not their *updates*. So updates were queued for the worker, and each check then executed that queue itself.

## Changes

Each row adds to those above it.

| Change | Last failover | Plays shed | The thread's load without an event |
|---|---|---|---|
| Before (two runs) | 4.5, 3.9 s | 3,737, 3,573 | 0.44 |
| A check by upper bounds compares with the capacity that the exact check would use, and no longer with 7/8 of the limit. A link's price waits for the worker at most every 4 s | 2.6 s | 1,319 | 0.48 |
| The `output` thread encodes plans and signs tokens. The store's requests have a thread of their own | 1.8 s | 817 | 0.40 |
| Waiting calls are paced by their plans, not by their number. A failover does not wait for the record that ends its viewer's silence | 2.0 s | 972 | 0.43 |
| The replanning scan reads one byte for each stream that needs nothing | 1.8, 1.7 s | 829, 820 | 0.40 |
| Three plays run for four failovers. New backups yield to failovers. The queue forecast and the title registry use flat tables. Measured only together | 1.4 to 2.8 s in nine runs; median 1.8 s | 0 in all | 0.40, 0.38, 0.49, beside 0.48, 0.48, 0.55 before |

The pacing shows no gain in the model, whose appends take 4 ms and whose clients hedge once. It follows from reading the code: a failover of a relay that was down waited for an append, and then for a
list that released 64 calls a turn, repeated attempts included. With turns of 80 ms and two attempts for each viewer, that gives the 390 a second that were seen. No run on separate machines has confirmed that cause.

## Other events

The time until recovery, and the plays of 20,000 that were shed. One run each, with both builds at the same time.

| Event | Before: 100% | 35% | After: 100% | 35% |
|---|---|---|---|---|
| Ten relays | 0.9 s; 0 | 3.9 s; 3,573 | 0.8 s; 0 | 2.8 s; 0 |
| 18 of a region's 30 relays | 6.0 s; 7,438 | Over 10 s; 13,717 | 3.6 s; 849 | Over 10 s; 9,833 |
| The leader and two relays | 0.9 s; 0 | 2.4 s; 1,296 | 0.8 s; 0 | 1.3 s; 0 |
| A site | 6.5 s; 0 | Over 10 s; 11,514 | 6.1 s; 0 | Over 10 s; 8,769 |
| A site's uplink loses 40% | 1.8 s; 0 | 9.8 s; 2,493 | 1.8 s; 0 | 7.0 s; 0 |
| The same beside full origins | 5.0 s; 0 | 8.6 s; 179 | 5.0 s; 0 | 8.3 s; 0 |

## A million streams

`bench-control --relay-calls scenarios/control_plane_million.toml` with 2,000 titles, on four shared cores, admits 5,000 to 8,000 plays a second with about half of a core for the core thread.
On an idle 32-core machine, after the first four changes, the whole scenario gave this:

| | Measured | Target |
|---|---|---|
| Streams at the start of the window | 851,000 | 1,000,000 |
| Plays in the window | 8,760 a second at a p50 of 96 ms and a p99 of 552 ms; 6% shed and 2% refused | 10,000; p99 25 ms |
| The slowest play within 3 s of a fault, with the third fault below | 3.1 s | 1.5 s |
| `control_plane_two_million`, three shards | 1,823,000 streams; 13,100 plays a second at a p99 of 870 ms; 5,000 a second refused for `no_capacity` | 20,000 |

Its best sampled seconds admitted 9,700 to 10,000 plays at a p99 of about 73 ms. The profile found three faults:

| Fault | Evidence | Change |
|---|---|---|
| An admission was confirmed only if its backup's link had the spare for *every* failure, although the placement requires that only for the stream's own. Each retry chose the same backup | 23,000 aborts in 50 s, and 335 plays refused as `node_unavailable` in 10 s | Both apply the same test: none refused for that reason |
| Every play that waited for a measurement searched again at each timer | Retries took 8% of the thread | Eight such failures for each region and timer. That share did not fall, because most retries followed the aborts above |
| The emulated relays took a restarted controller for the leader while it replayed the log | Every call was shed for 8 s | They follow the controller with the newest batch |

## What stands in the way

- **Cache lookups.** With windows, `FindUsableFill` took 18% of the thread, `MaintainWindows` 9% and `RepairPaths` 12%, which overlap. With the fast path for steady windows, no function takes over 4.1% by itself. The thread then admitted 5,700 plays a second with 44% of a core, or about 77 µs each, on four saturated cores.
- **Plays that do not fit.** A ramp from zero at 10,000 plays a second is refused for the egress of a few origins: three of them had most of the refusals on four cores. A refusal searches more than an admission.
- **Measurement.** If the remaining relays prove their links only once a second (`LoseRelaysBesideSlowProofs`), ten relays take 3.4 to 4.5 s. Their load then exceeds the measured rate by its upper bounds, and each check is exact again.
- **A full region.** With 18 relays lost, rasterizing takes 14% of the thread, and moves that find no room 8%. No other function takes over 4%.
- **A site or a drop** needs a plan and a log record for each stream, and gained little.

## Not chosen

| Option | Why |
|---|---|
| The ledger's worker polls for jobs while decisions wait for it | Built twice, with `yield` and with a spin of about 100 µs. Slow proofs took 3.5 and 3.7 s, against 3.7 and 3.5 s without |
| Move a dead relay's streams before their calls | Not built. A plan starts at the client's offset, so each call would still need its own check, and a second plan whenever the estimate is wrong |
| A failover without a new backup | Not built. Choosing one takes about 3 µs, and a later change 14 µs and a log record |
| A fast path without the search over options | Not built, since the first option and the first relay nearly always fit |
