# Updating the ledger on a second thread

## Problem

One shard must admit and release 20,000 streams a second, which leaves its core thread 50 us for each
session. On a busy machine it took about 105 us. Adding and removing load series was 35% of that, and
evicted everything else from the thread's cache (core-thread-memory.md). The rest was cache misses,
spread over a hundred functions.

## Options

The first four were estimated from the profile, and not built.

| Option | Why not |
|---|---|
| Coarser slots for the distant future | A sum of block maxima is higher than the sum of the schedules, so a full link would carry fewer viewers |
| A log of rate changes for each resource, folded into its series on demand | Exact, but rasterizing and the backup series remain: about 11% |
| A constant bound for a stream's first 45 s, so that a short stream never gets a series | It gains nothing on long streams or with probed capacities, so it would speed up only the benchmark |
| Fork and join at the end of each turn | The core thread would wait for the slowest of several wakeups |
| Decide from upper bounds, and let a worker add the series later | Chosen |

## Design

Each resource keeps four numbers from its last update (floor sum, peak load, peak demand and imminent
demand) and the sum of the peaks of the streams that are queued for it. A stream's peak needs only its
startup prefix and its curve rate. If these bounds leave all eight resources of the best-ranked path at
most 7/8 full and within their measured capacity, every exact check would pass too. The stream is then
placed without a series, and the worker computes the series and returns new bounds.

Whatever needs an exact load calls `LedgerResource::GetLoad`, which first finishes the queue. So no
refusal, downgrade or reported reservation rests on a bound. `random_operations_test.cc` runs with and
without the worker against the reference ledger.

At first the core thread collected whatever the worker had finished, so the choice among paths with room
depended on timing. That seemed harmless, but it made the seeded test a random one: 77 of 4,800 repeats
failed on plans that its seeds do not otherwise reach (relaxed-tests.md). Results are now collected at
fixed points: 5 to 10 ms of ledger time after the push, or when the queue is full.

Nothing is gained on a path that is over 7/8 full. Little is gained above half, where `LinkPrice` reads
the series of a link for each request.

## Trials

`bench-control`, one shard, 40 origins and 300 relays (emulated), 3,000 titles, `byte_scale` 1/16,
20,000 plays a second offered. Compilers kept the machine's 32 cores busy, and the core thread waited
for a CPU up to a third of the time, so the comparable figure is its CPU time. Each row is one run.

| Version | Core thread, us for each session | Worker |
|---|---|---|
| Before | 105 | |
| + the worker | 50 | 28 |
| + prefetching for groups of 32 jobs, node messages in one block, and log records written in place | 46 to 50 | 30 |

The third row disappointed. The lookups that it targeted shrank in the profile, but their misses
reappeared in the next function to touch the stream.

The first queue, when full, made the core thread wait for all 512 jobs. That showed as turns of 15 ms,
after which the worker had nothing to do. It now waits for the oldest 64.

## Result

A machine of the same kind that ran nothing else, alternating with the earlier commit, three runs each.
"After" includes the changes of decision-latency.md and gRPC (store-log.md).

| Version | Admitted of 20,019 a second | p50, ms | p99, ms |
|---|---|---|---|
| Before | 16,820; 14,190; 17,577 | 163; 170; 129 | 287; 289; 289 |
| After | all; 19,996; all | 9; 11; 12 | 19; 37; 28 |

| One run each | Admitted a second | p50, p99, p99.9, ms |
|---|---|---|
| 6,000 offered | all | 6, 9, 18 |
| 32,000 offered | 23,763; the rest shed with a p99 of 6 ms | 35, 60, 81 |
| `control_plane_shard.toml` unchanged (60,000 titles) | 19,885; 0.4% shed | 12, 41, 48 |

At 20,000 a second the core thread is close to its limit, so p99 varies around the 25 ms target. The
largest parts that could still leave it are the startup schedule (about 12%) and the encoding of a
relay's plan (about 7%).

## Cost of collecting at fixed points

`control_plane_shard.toml`, alternating, on a machine that also compiled. The ranges overlap.

| Version | Admitted a second | p99, ms |
|---|---|---|
| `289af32` | 17,342; 18,508; 16,473 | 67; 56; 65 |
| The same with the former queue | 17,379; 16,844; 17,338 | 67; 74; 63 |
| A build from before that change, the silence records and the heap trimming | 17,896; 18,240; 17,695 | 66; 53; 65 |

`d723511` had admitted 19,673 a second on the same machine, and had a p99 of 57 ms in
`control_plane_tenfold.toml`. In one pair of tenfold runs, the last row's build now had 129 ms and
`289af32` had 162 ms. So most of the loss is the machine's, but a small regression is not excluded.
