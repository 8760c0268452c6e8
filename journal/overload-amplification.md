# A late decision that causes more decisions

## Problem

In two runs at [the full size](full-size-with-media.md), the leader stayed overloaded after its cause had passed: once after the loss of ten relays, and once after a takeover.
Log batches were 0.2 to 0.5 s apart. Reconnections rose from 25 a second to between 800 and 1,500, and only 390 failovers a second were logged.

## Causes and changes

The causes come from reading the code. `leader_benchmark` reproduces the first two; no run on separate machines has checked the changes.

| Cause | Change |
|---|---|
| A plan older than 250 ms at its reply was unusable. The client located, which logged a second plan. That one was just as late, and was used anyway | Once commits have been late for 1 s, a plan may be older by that delay. A viewer that waits at the stream's relay needs no handshake, so its plan may always be up to 400 ms old |
| Failovers shared their region's flow with stops and second plans. Among ten busy regions, that is a tenth of the calls and of the queue's length | Failovers have their own queue. Once they have been late for 1 s, a turn takes only 16 plays |
| A relay's queue of plays stayed 1 s long. A client hedges after 0.3 s and again 1 s later, each time with a TLS handshake | After a play has timed out there, plays wait only 100 ms. Only a unit test covers this: the benchmark has no relay queue |

## Result

`leader_benchmark` now locates after a late play, and can delay appends. Each run has 20,000 plays, on a busy machine. The percentage is the leader's share of CPU time.

| Case | Measure | Before | After |
|---|---|---|---|
| Appends take 150 ms, 100% | Second plans; the core's load | 9,474; 0.38 | 0; 0.25 |
| Appends take 350 ms, 60% | The same | 17,935; 0.87 | 1,345; 0.49 |
| The same | A play's median time | 1.45 s | 0.64 s |
| Ten relays fail, 35% (two runs) | The last failover | 7.8, 8.1 s | 4.8, 5.4 s |
| The same | Failover attempts shed | 85,000, 70,000 | 12,000, 12,000 |
| The same | Plays shed | 5,376, 5,834 | 5,309, 6,756 |
| Ten relays fail, 60% | The last failover; plays shed | 3.4 s; 1,079 | 3.1 s; 1,875 |
| 18 relays fail, 60% | The same | Over 10 s; 7,667 | Over 10 s; **14,830** |
| The leader and two relays fail, 60% | The same | 1.8 s; 0 | 1.7 s; 0 |

## Not chosen

| Option | Why |
|---|---|
| Defer plays after any single late reply | A takeover then shed 214 to 1,552 plays instead of none |
| Plan a start later by the log's delay | Not built. It changes the reservation, the relay's clock and the checker, but would also remove the `off_plan` changes below |

## Not fixed

- **The slow appends are unexplained.** Batches of 1,029 and 3,722 records both took 0.37 to 0.38 s, while the controllers' `output` threads averaged 0.12 cores. That points to the store or its network.
- A start over 500 ms after its plan is off plan, and gets a new plan in the background. The benchmark's relays do not report that, so it understates the work at 350 ms, before and after.
- A segment player's late first request still gets a second plan (`CanUseStartPlan`).
- Clients still hedge a slow but live call, and leave a silent but live connection. `five_shards.toml`, which collapses on those handshakes, was not run again.
- A failover that waits for the log shares the paced retry list with plays, at 64 calls a turn on a slow host.
- `Replanner::RequestReplan` took 5.6% of the core after a site's loss. It has no scan: each report looks up a `std::map` of up to 50,000 streams.
