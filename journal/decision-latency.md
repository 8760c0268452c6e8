# What delays a decision besides the planner

## Problem

Decision p99 was 55 ms at 6,000 plays a second, with the core thread far from its limit, and 11.8 s in
the tenfold scenario. The target is 25 ms. A profile shows averages, so the method here was a temporary
log line for each append and for each turn of the core over 4 ms.

All runs used `byte_scale` 1/16, and `bench-control` emulates the relays and origins.

## Causes

The sizes come from single runs on a shared machine. Only gRPC was timed by itself.

| Cause | Size | Change |
|---|---|---|
| etcd's JSON gateway | 20 to 30 us for each record | gRPC (store-log.md) |
| A snapshot added 27,000 records a second | p99 of 111 ms instead of about 25 while it ran | A quarter of that rate |
| The status sample, every 2 s | One turn of 20 to 95 ms with 1,150 nodes | 16 nodes a turn, with pauses |
| A new leader's peer lists | One turn of 577 ms with 750 relays and 400 origins | 16 lists every 15 ms |
| Finding cached copies by trying every relay, and checking every stream twice a second | Over a tenth of the core thread at 450,000 streams | A title's copies are listed. The repair scan covers 100,000 streams a second unless something has failed |
| Recomputing a full origin's spare after every release | 5.7% of the busiest core thread | Only if the release lowers the failure that determines it: 3.8% |
| Plays were shed only after the oldest had waited 100 ms | A median of 130 to 170 ms under overload | A lasting queue holds 512 plays: 35 ms |
| The load generator's threads each generated all requests, and four threads emulated 3,400 nodes | The emulator's threads were 80% busy | Requests are generated once, and a thread emulates 400 nodes |

Writing a command to its socket from the sending thread was considered and not built: it would move
60,000 system calls a second to the one output thread.

## Ten times today's size

`control_plane_tenfold.toml` unchanged, once, on a 32-core machine that ran nothing else:

| Figure | Result | Target |
|---|---|---|
| Streams in the window | 2,068,000 to 2,247,000 | 2,000,000 |
| Plays admitted outside the takeover | 97.8% of 20,000 a second; the rest shed | all |
| p50, p99, p99.9 outside the takeover | 23, 130, 175 ms | p99 25 ms |
| Longest play during the takeover | 2.5 s | 1.5 s |
| Lost admissions | 0 | 0 |

In the first 30 s, p99 was mostly 23 to 37 ms. It rose with the number of streams. In profiles with
3,000 titles, the busiest shard's core thread was the limit: the origins of popular titles were nearly
full, so their streams took the exact path. The whole run also keeps over 20 cores busy, and threads
then wait for a CPU.

## Full origin links

`reduced_peak.toml` had a p99 of 43 ms once its origin links were full, so the planner was suspected.
In a run without faults on a shared machine (p99 33 ms, p99.9 74 ms), most seconds with slow plays had
appends of 10 to 40 ms and no turn over 8 ms, and they began long before any link was full. So the
delay is mainly etcd and the nodes waiting for a CPU.

With all changes, its four faults and `max_cpu_load = 1`, on a quieter machine, one run had a p99 of
18 ms and a p99.9 of 62 ms outside the takeover, with 75,636 viewers and no violation.

## Nodes in one shard

One shard with 3,000 relays and 400 origins admitted all of 8,000 plays a second at a p99 of 10 ms, in
one run of 20 s with 3,000 titles. More nodes were not tried.
