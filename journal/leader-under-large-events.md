# The leader during large events

## Problem

At [the full size](full-size-with-media.md), a site's drop stopped admissions for 30 to 40 s, one killed relay came with 33,297 relay failovers and 105,976 reconnections, a takeover refused
1,707 plays, and a deposed leader replayed the log for 30 s. `planner_benchmark` has no queue, log or node, so it showed none of that.

`leader_benchmark` runs the real core and its queue among 340 modeled nodes, with 200,000 streams and 2,000 plays and stops a second. Its clock advances by the core's CPU time, divided by the
share that a host grants. It has no cache fills, no measurement of shared links and no real clients, and only 2,000 titles. Every run here shared the machine with builds (load 100 to 340), and equal runs differed by up to 30%.

## What amplified a slow leader

| Mechanism | Evidence | Change |
|---|---|---|
| A turn took 16 plays beside 1,024 changes, which is about 120 plays a second | 11,025 of 20,000 plays shed during a drop beside full origins | Waiting calls get as much of each turn as the other work. With the next two rows: none shed |
| A plan older than 250 ms at its reply needs a second plan, logged as a reconnection. A reply takes three turns, so long turns double the work | By reading the code. A run on separate machines had 4,000 reconnections in the 8 s after a takeover | Batches are sized to 25 ms by how long the last one took |
| After a long turn, the leader judged acknowledgements that it had not read, and aborted the changes of "unreachable" nodes | `SlowLeaderTest` | Timeouts count up to the time that it has read |
| Its first turn used up the takeover's deadline, so calls were planned before the nodes were up | At 60%: 1,754 plays refused or shed, and 614 failovers downgraded | The deadline excludes that delay. With a smaller first batch and cheaper busy scenes: none of either |
| A turn took 4,096 node messages. A lost site causes 50,000 reports a second, behind which acknowledgements timed out | At 60%: 4,000 of 51,000 streams moved in 10 s | A turn takes all: 38,000 to 42,000 |
| Once a relay is down, its viewers' calls wait for the log, and were all planned in one callback | One turn of 1.86 s, which loses the lease | Resumed calls are paced like a batch: 0.19 s |

The 33,297 failovers were not reproduced. A later run had 9,000 during a drop that was never detected: a client cannot tell a starved origin link from a failed relay, and its second reconnection leaves the relay.
The client is unchanged. The 976 stalls after the takeover were not reproduced either.

## The cost of a change

| Change | Gain |
|---|---|
| A change of path touches only the resources that it leaves or enters, and rasterizes once. The log's check rasterizes only the full hop. Rasterizing and block maxima branch and shuffle less | Measured only together: planning a change of origin fell from 37% to 24% of the thread during a site's loss |
| A link's price reads a recent copy of its peaks. It had waited for the ledger's worker at each play | The steady core thread fell from 0.25 to 0.18 |
| The worker takes each claim that is not nearly full, instead of all or none of a stream's | A drop at 60%: 3.7 to 3.3 s, in one pair |
| Seven of eight failovers skip to the forced options while a region is full | With the pacing of resumed calls, 18 of 30 relays: 8.5 to 4.7 s |
| A replay plans only each stream's last record, in the order of relays | The benchmark's log, which has few superseded records: 5.8 to 4.2 s. `bench-control` on four shared cores: over 22 s to 14 s, and 8.4 s once the emulated relays no longer took the replaying controller for the leader |

Three threads also verify the titles during a long replay. That took 0.19 s of the core for 2,000 titles; the gain at 60,000 is not measured.

## Result

Each cell has the time until recovery, and the plays of 20,000 that were shed. "Before" is `6b15617e`, once. "After" is the worse of two runs, or one where marked.

| Event | Before: 100% | 60% | After: 100% | 60% |
|---|---|---|---|---|
| None; the core thread's load | 0.28 | 0.51 | 0.22 | 0.34 |
| Ten relays, 6,800 viewers | 1.1 s; 483 | 2.6 s; 2,278 | 1.1 s; 0 | 2.8 s; 683 |
| 18 of a region's 30 relays, 12,400 viewers | 9.9 s; 12,088 | Over 10 s; 12,754 | 5.7 s; 1,691 | Not run |
| The leader and two relays | 0.9 s; 351 | 3.3 s; 4,668 | 0.9 s; 0 | 1.4 s; 0 |
| A site: the last of 51,000 new plans (once) | 7.1 s; 13,144 | Over 10 s; 18,528 | 6.7 s; 0 | Over 10 s; 0 |
| A site's uplink loses 40%: 14,500 moves | 2.5 s; 1,438 | 4.1 s; 5,962 | 2.0 s; 0 | 4.0 s; 0 |
| The same beside full origins: 23,000 to 28,000 changes (once) | 6.2 s; 11,025 | Not run | 5.2 s; 0 | 6.3 s; 0 |

Recovery barely improved, because the time that the cheaper changes save now goes to plays. A lost site's streams play from their backup origins meanwhile, which the model assumes and does not check.

**P3's clearing still takes over 1 s beyond about 7,000 changes.** Fewer changes are not possible: a move or a downgrade removes at most one stream's load. The profile is flat, with rasterizing at 12% and no
other function above 8%.

## Relays that fail together, on real processes

`bench --network regional`, one run each. The smaller runs had four shared cores, which the whole scenario saturates.

| Scenario | Size | Longest failover | Violations |
|---|---|---|---|
| Half of the relays are killed | A quarter of the viewers and link rates, at `byte_scale` 1/16; 1/4 | 1.2; 1.0 s | None |
| The same | 4 of 8 relays at their full rates | 1.7 s | None |
| The same | Whole, on 32 idle cores at `ea60cf0a` | 1.9 s | **15 stalls** of about 1 s, 5 s after the kill |
| A quarter of the relays lose power | A quarter of the viewers | 2.0 s | None |
| A region with a fallback loses its relays | Whole, with a shorter outage | 0.4 s | None |

Those 15 stalls came with 14 changes of a limit on the full survivors, although no link had dropped. Neither the smaller runs nor three seeds of `simulate` had a stall, and the cause is not traced.

## Toward a million streams

One run of `bench-control --relay-calls` on four shared cores, with titles of 1.3 Mb/s instead of the target's 5, and links that stay far from full:

| | Measured | Target |
|---|---|---|
| A ramp of 7,400 plays a second | All admitted up to about 450,000 streams; 19% shed at 900,000 | 10,000 a second |
| 923,000 streams and 1,000 plays a second | p99 31 ms | 25 ms, at ten times the plays |
| The leader is killed | No call is refused; the slowest takes 1.2 s | 1.5 s |
| It restarts | 29.6 s, of which about 12 read the log and the rest restore the streams | 5 s |

Restoring a stream takes the core about 15 µs, mostly in cache misses, so 5 s needs several threads or a snapshot of the ledger itself.

## Not chosen

| Option | Why |
|---|---|
| Planning on a thread pool | Not built. What is independent of the ledger (joins, rasterizing and encoding) was about a third of a change, and a pool waits for its most stolen thread |
| Batches of 50 ms | A site's loss at 60% took 9 s instead of over 10, but plays waited 0.46 s instead of 0.32 |
| Batches as long as the mean round trip | That includes the leader's own turns, so they grew until plays waited 0.8 s. The least round trip is used |
| 128 instead of 64 calls for each 16 plays | Failovers were no faster, and three times as many plays were shed |
| A deposed leader keeps its state | That runs ahead of the log in many tables. It replays like a restarted one |
