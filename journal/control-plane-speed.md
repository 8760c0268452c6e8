# How fast one shard decides

## Problem

The target is 20,000 durable plays and as many stops a second on one shard: 50 us of its core thread
for each session. The first measurement gave 2,200 a second, with more than half of that thread in
the computation of startup schedules. This entry begins after that was fixed.

All runs used `wavelength bench-control`, with emulated relays and origins, policy `profile`, 3,000
titles of 25 to 120 minutes and `byte_scale` 1/16. The 32-core virtual machine was shared (load average
40 to 240), and in most runs the core thread got only 0.7 to 0.8 of a core. Runs lasted 8 to 12 s, and
equal configurations differed by up to 40%. Variants were alternated, twice each.

## Roofline

A session adds and removes four series of one value a second and five coarser ones: about 160 KB of
ledger, scattered over 340 nodes. At 10 GB/s of cold memory that is 16 us, or 60,000 sessions a second,
before planning and messages.

## Trials

Admitted plays a second under overload, with 40 origins and 300 relays:

| Change | Before | After | Kept |
|---|---|---|---|
| jemalloc for glibc's allocator, which took 29% of the core thread | 3,700; 3,200 | 6,600; 5,800 | No |
| mimalloc for glibc's | 3,700; 3,200 | 4,500; 4,100 | No |
| Huge pages in jemalloc (measured under `perf`) | 6,600; 5,800 | 4,700; 4,500 | No |
| tcmalloc for jemalloc | 8,300; 7,400 | 5,700; 8,000 | Yes |
| Another thread delivers replies and commands | 6,300; 5,200 | 7,300; 6,300 | Yes |
| An idle core waits 0.5 ms for more jobs | 7,300; 6,300 | 6,500; 6,300 | Yes |
| A node's demand is computed at most every 50 ms | 6,500; 6,300 | 6,800; 8,900 | Yes |

- For each second of core-thread CPU, tcmalloc and jemalloc were level (8,000 and 8,500 against 8,500
  twice). jemalloc hangs at startup under libfaketime, which the clock-jump tests preload.
- The 0.5 ms wait does nothing at saturation. At 2,000 plays a second it cut the controller from 1.79
  to 1.50 cores, with the median at 6.6 ms instead of 6.4. That was one pair of runs, and its p99 was
  worse, 85 ms against 37; a later run with the wait gave 23.
- Not measured by themselves: a vectorized peak demand (5% of the profile with 1,150 nodes), a hashed
  title lookup, and verifying a title on an HTTP thread before its first play.

The first guess was that HTTP would be the limit. It is not: the server threads answered 36,000
requests a second on 3.9 cores, and can be multiplied.

## Result

| Offered plays a second | Admitted | p50 | p99 | Core thread |
|---|---|---|---|---|
| 2,000 | all | 6.5 ms | 23 ms | 0.39 |
| 6,000 | all | 11 ms | 57 ms | 0.85 |
| 20,000 | 8,100; the rest shed with a p99 of 4 ms | 155 ms | 371 ms | 1.00 |

The target is missed by a factor of 2.5. Half of the core thread is in the ledger and planner, 16% in
the controller's tables, 11% in the allocator and 7% in startup schedules. With 6-minute titles and
almost no stops, a shard admitted about 16,000 a second. The next steps would be coarser slots for the
distant future, or rasterizing a plan outside the core thread; neither was built.

Four shards with 3,000 relays and 400 origins, 20,000 plays a second and 40% in one region, admitted
about 17,500 a second for 50 s and reached 784,000 streams. The busy region's shard was saturated, so
p99 was 323 ms. Its leader was killed, and no admission was lost.

One shard held 1,000,000 streams in 1.4 GB. A takeover at 890,000 streams delayed plays by up to 2.8 s:
0.6 s to claim the log, and much of the rest to process each relay's report of all its streams.
Meanwhile 1,482 plays were refused with `no_backup`, probably because a relay does not count as up
until its report has been processed.

core-thread-memory.md and large-takeover.md continue from here.

## Running out of descriptors

An overloaded full-size run aborted a controller that could not open an event loop. It may accept
16,000 connections, and needs another for each request that it forwards. Forwarding is now bounded,
and sockets stop short of the descriptor limit. The number of a new descriptor gives the occupancy
without any counting, because the kernel assigns the lowest free one.
