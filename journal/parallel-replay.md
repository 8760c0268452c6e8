# Replaying a long log

## Problem

A restarted controller needed 30 s for 950,000 streams on four shared cores, and 13.0 s for the log of `control_plane_million.toml` on an idle machine of 32 cores. The target is 5 s.

## Where the time went

We kept the stores of a `bench-control` run with about 950,000 streams and 315 MB of log, and started one controller on them repeatedly. It read a page, decoded it, and copied its records, one
step after another; then the core restored each stream while the ledger's one worker added its load.

| Thread | CPU time before | Work | After |
|---|---|---|---|
| Core | 9.5 to 10.7 s | Copying and freeing records, about 3 s; decoding reservations; inserting streams | 3.2 to 3.9 s |
| Ledger's worker | 4.7 to 5.2 s | Rasterizing and summing the loads | None; up to 12 threads do it |
| Audit | 5.5 to 5.7 s | Decoding each archived batch to compare its header; 2.5 s while the segments were plain | Under 0.1 s |
| Output | 1.6 to 1.9 s | Decoding the pages, and verifying titles | None; up to 6 threads do it |
| All, and the peak memory | 24.5 to 25.8 s, 2.97 GB | | 15.4 to 18.8 s, 2.48 GB |
| Wall time on three cores that other work saturated | 18.7, 28.9, 29.2 s | | 14.8, 21.2, 16.5 s |

The runs alternated. The changes were built together, so each one's gain is its thread's row, and no wall time.

## Changes

| Change | Row |
|---|---|
| Six bounded ranges are read and decoded ahead, into arenas. A page that is incomplete is read again, so the log's end is still found by a fresh read | Output |
| A deferred stream is kept as its serialized record in a flat table, not as a copy of ten objects | Core, memory |
| Threads parse, decode and rasterize the streams, one relay each, and add the loads under a mutex for each resource. Sums commute, so the result is deterministic | Ledger's worker, core |
| The core inserts the finished objects in the order of titles, with prefetches | Core |
| The titles are verified in parallel at that point. That replaces three threads that scanned each page | Output |
| The archive compares a header only where the epoch changes or a segment ends, because only a new leader can leave a history | Audit |

A ledger for each thread, merged at the end, would avoid the mutexes. It was not built, because it needs a second implementation of every sum.

## Result

`bench-control scenarios/control_plane_million.toml --relay-calls` on a machine of 32 cores, once each: **13.0 s before, and 3.3 s after**, of which 1.9 s restored the streams. The second run's host stole
5 to 20% of the CPU time, and the builds differ in other changes too. Both runs held about 850,000 streams, because some plays were refused. In proportion, 1,000,000 would take 3.9 s; that was not run.

## What remains

The core's own 3.2 to 3.9 s on our busy host are the floor of this design for the kept log: about 1.4 s to keep each stream's last record, and the rest to sort the streams and insert them into the planner's and the shard's
hash tables, the audiences and the queues' forecasts. The first part grows with the log, which can hold four to five records for each stream just before a snapshot ends. That case was not measured.
Going further needs tables that are partitioned by stream, or a snapshot of the state in a file.
