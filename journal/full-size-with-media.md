# The default measurement on separate machines

**Question for separate machines.** With capacity [measured by the media](measuring-with-media.md), does `measured` lead a growing demand on hosts that
lose CPU time, do healthy links keep their limits there, and are an origin's and a site's drops cleared without a stall? On one machine every node loses its CPU time at
the same moment, and 200,000 viewers do not fit. Two fifths of the full size, with the same load on each host, come first.

**Answer.** At two fifths, `measured` leads the demand: two runs refused none of their first 100,000 plays. At the full size the default is much worse than no measurement. Healthy links get limits while their hosts
lose CPU time, and the replanning overloads one leader. Five shards survive a site's drop, and one does not.

## Two fifths of the size

55 machines: 16 origins in two sites, 120 relays, 800 plays a second, TLS, `regional`, `byte_scale` 1/16. Most of the executable was compiled at `-O1`, which does not vectorize the ledger's loops.
At about 75,000 viewers, one origin's link was capped, and 20 s later a site's, to about half of its reservations. That shaper gives each origin a queue of its own.

| Run | Before the drops | After the site's drop | Cause, and the change that followed |
|---|---|---|---|
| 1 | 0.2% refused, and 5% while single hosts lost half of their CPU time | No admission for 70 s | After 0.6 s, the rest of a round was one batch, here of about 30,000 streams. Batches now have at most 1,024, for all links together |
| 2 | None of 120,000 refused | No admission for 25 s, when the run was ended | A new inferred link rescanned every stream that had one of its nodes, and a tick could add many. Now only its own paths' streams, and one link in each tick. Relays' requests for new plans are bounded too |
| 3 | None of 103,000 refused | The site's limit was right within 3 s. No admission for 30 s | 45% of the core thread checked waiting moves against the log, for each resource separately. That is now one pass, and a large round moves streams only to proven capacity |

Only the first change was measured by itself: in `planner_benchmark`'s `ClearSiteDrop`, the longest batch fell from 3.5 to 0.17 s, and the clearing from 4.1 to 3.8 s. It makes 20,000 changes at about 130 µs each,
so **one shard cannot clear such a drop in P3's 2 s**, even on an idle core.

## The full size

[The manual](../docs/performance.md#the-full-size) has the results. All runs were on one cluster, with an optimized build of `d909dee8`. The first column covers 0 to 255 s, the second 0 to 208 s and the third 0 to 250 s.

| | One shard | Five shards | One shard, no measurement |
|---|---|---|---|
| Handshakes: p50; p90, ms (limit 40) | 71; 25,399 | 54; 226 | 51; 160 |
| To the decision (limit 34) | 479; 1,336 | 160; 356 | 184; 408 |
| To the first frame | 0.1; 247 | 0; 111 | 0; 68 |
| Total (limit 104) | 830; 29,048 | 238; 906 | 254; 789 |
| Relay hosts, of 200 cores: user; kernel; stolen | 27; 62; 27 | 25; 59; 28 | 18; 47; 32 |
| Origin hosts, of 120 | 8; 32; 17 | 9; 32; 18 | 6; 24; 20 |
| Controller hosts, of 16 | 2.3; 2.9; 3.4 | 3.3; 4.2; 3.3 | 1.5; 2.4; 3.0 |

A wait for a retry counts among the handshakes. The `capacity` threads took 9.8 cores on the relays, beside 17.7 for their workers.

- One shard first collapsed from 100 to 160 s, with no fault, while the leader's host lost 3 to 4 of its 8 cores. Its core thread already ran 50 to 70% of the time. The standby took over, and the deposed leader then needed about 30 s to replay the log.
- Nodes logged about 1,670 changes of a limit in that run, although only 11 origins' links were capped. The leader inferred over 40 links. The log has 38,516 changes for drops, 33,297 relay failovers and 105,976 reconnections, against one killed relay.
- A tunnel on a starved host is really slower, so some of those limits may be true. That was not separated.
- With five shards, the site's drop stalled about 150 streams in the next 20 s, and admissions continued.
- `five_shards` on one machine had 21,698 stalls from 75 s on, with 6 cores idle on average. With one shard it has none, with 13 idle. That was not traced.

## Next

1. A host that is briefly starved should close its node to new streams, but get no `limit` and no inferred link. Each of those costs the leader thousands of changes.
2. Cut the measurement's wakeups and datagrams, which cost about 20 cores of relay hosts.
3. Reserve a share of the leader's time for calls during a large round, and make a change cheaper or plan in parallel.
4. Trace the five shards' shares. The check merges the shards' logs by time, so it may be wrong itself.
5. Let a deposed leader keep its state.
