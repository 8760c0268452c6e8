# The final audit

A model that wrote none of the product's code ran it with new seeds on virtual machines of 2 to 8 cores,
and checked the records against [the promises](../docs/promises.md). The soak and most matrix cases use
`byte_scale` 1/16, the black-box client 1/4 to 1, and the other real-time runs 1.

| Run | `289af32` | `6e3dd30` |
|---|---|---|
| Simulation | 1 of 100,000 seeds fails | 2 of 50,000 fail |
| `fault_matrix` | No violation in 36 cases | The same |
| Black-box client, 80 random workloads | 4 break P4; 1 aborted on a seek that waited for a cache fill | 1 false overflow |
| `drop_matrix` | 153 of 162 meet every target; 2 have stalls | |
| 50 machines | One drop detected late. A power loss of all servers stalls streams, and loses nothing | |
| Soak, two seeds | No violation; one failed check of descriptors | |
| `compare_hls` | One stall in ten runs | |

## Findings

| Promise | Finding | Outcome |
|---|---|---|
| P4 | Seed 830021: a failover during a startup advanced the clock by 0.49 s, and overflowed the buffer | Fixed in `6e3dd30` |
| P4 | A start within 0.5 s before a 40% drop gets an early frame up to 0.1 s late | [Fixed](startup-stalls.md) |
| P4 | Three new streams in two runs stalled for 0.6 to 0.8 s at frames 10 to 13, before a drop or 40 s after it | [Causes and fixes](startup-stalls.md) |
| P4 | 237 stalls while over 60 threads were runnable on 8 cores | That case alone had none |
| P3 | With both directions of a relay capped, its egress drop was detected in 1.38 s | [Reduced](faster-drop-detection.md); nobody stalled |
| P5 | The longest failovers of the soaks took 2.23 and 2.66 s, and seeds 83087054 and 84014082 report 2.64 and 2.04 s | [Causes and fixes](failover-time.md#the-soaks-failovers-of-223-and-266-s). Seed 83087054 was [an error of the check](relaxed-tests.md#a-cached-stream-that-is-drained) |
| P2 | Seed 84027744: one controller has no power, and the other is cut off from viewers for 14.7 s. A viewer in a seek is released as vanished | [Fixed](slow-controller-and-vanishing.md#a-viewer-that-reaches-no-controller) |

The failed soak check saw a relay's median descriptor count go from 213 to 194 to 230. It ended at 57,
like every relay's, so nothing leaked.

Repeating the black-box test of controller faults 72 times gave five failures. In four, the client did not
retry a 503 when it read a stream's changes. In one, a frame was 0.19 s late, for an unknown reason.

## The audit of 0.1.1

Another model repeated the check on a smaller cluster: 13 one-core machines with about 140 viewers at `byte_scale` 1/4,
and one soak. Those runs are of `79f49b8`. Two product changes followed, to an origin's deadline order and to
renegotiation, and they have run only on one machine. [A later entry](performance-before-0.4.0.md#failures) has the
figures. No promise was broken within its assumptions.

| Finding | Diagnosis |
|---|---|
| One failover took 2.005 s, against the 2 s target | 48 viewers reconnected over TLS from a one-core load machine that was 89% busy. That cause is inferred |
| An egress estimate was 6.7% low after both directions dropped | An imprecise probe subtracts a margin |
| The soak passed only with [a baseline that was since reverted](relaxed-tests.md#three-targets-restored) | Full disks restarted etcd 0 twice, so its medians were 55, 47 and 61 MiB. It was near 62 MiB before each restart |

A soak of 0.1.0 on a machine without spare CPU time had 149 violations around a 4.5 s pause of all decisions, one of
them an overbooked link. Its history was not kept. We then simulated 199 single faults, each near a 4.5 s pause of
all relays, controllers, stores or nodes. None lost an admission or corrupted a stream, and one overbooked a relay, just after
every relay had resumed and a second one was cut off. A failover may exceed a link when no path fits, which would explain
both; we did not trace it to that rule. The promises now state that limit of overlapping failures.

## Wrong guesses

- Connections took 250 ms after a drop, which suggested a standing queue. They take 200 ms without one.
- A decision p99 of 69 ms at full size suggested a regression. Alternating runs on another machine gave
  17/19/20 ms, against 23/14/21 ms for `3ee2aaf`.
