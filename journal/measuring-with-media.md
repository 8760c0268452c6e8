# Measuring capacity with the media itself

[The manual](../docs/capacity.md#the-model) has the model, and [another entry](shared-links-with-media.md) the shared links and shards. The probes were last in
`b8d08eab`. The sections up to [the results](#results) describe the first version, which was behind a switch. [Nodes on busy hosts](#nodes-on-busy-hosts) and the later ones have what changed since.

## The problem

Padding took 14 to 32% of a loaded link, its queues raised the startup's p99 to 1 s, and six mechanisms interpreted those queues. At the full size, the
`measured` rate of an implicit link that was no bottleneck stayed 1 to 13% above its reservations, and refused over half of the plays.

## The design

| Part | File in `src/` | Job |
|---|---|---|
| `CapacityEstimator` | `capacity/media/` | One for each link, a node's or a shared one. Takes 20 ms slots of delivered bytes and queueing delay; gives `measured`, `limit`, the rate to offer and the pacing rate |
| `SlotHistory`, `DropDetector`, `LimitRecovery` | The same | Proofs; a suspicion of 60 ms and then a least-squares fit of 200 to 500 ms; tests of a lowered limit |
| `TimestampExchange` | The same | One datagram in each slot, alternately to an origin and a relay, and four while a drop is measured. An origin adds one for each region |
| `SharedLinkSet` | The same | Sums the origins' slots for each shared link, attributes queues, divides offers among paths, and computes the batches' spread |
| `CapacityCore`, `PathReporter` | `node/core/capacity/` | A node's timers, padding and reports. `MediaCapacityMonitor` and `SimulatedCapacityDriver` drive them |
| `MediaLinkMonitor` | `controller/core/links/` | Demands in; records, offers and spreads out |
| `BatchClock` | `node/core/` | Moves a relay's steps of 240 ms or more to the start of a cycle, and limits a write to the pacer's burst of 4 ms |

That is 2,600 lines with about 60 constants. It still uses 1,000 lines of the probes for padding and forwarding: `ProbePool`, `ProbeConnection`, `ProbeServer`,
`PaddingSocket`, `PaddingBudget`, `probe_peers` and `CapacityForwarder`. It also uses `TrafficMeter`, `NetworkLayout`, `QueueDelayFilter` and `ChooseHoldDown`.

- **A spread instead of shares.** A fixed share of a shared link for each relay would slow every start burst, and fits only links with all origins. Instead the leader
  tells relays over how much of the cycle to spread a batch. Every link then gets its media times cycle over spread, in proportion, and urgent reads are not capped. Shares were not built.
- **`measured` leads the demand** because a batch carries up to four times the mean media, and because the headroom is the greatest of the last second's growth, 10% of
  the demand, 5% of the link and 200 Mb/s (at most a quarter of the link). It has no fixed upper bound; the probes' was 2 Gb/s, which is under a second's growth at the full size.
- **Clocks.** The cycle and the slots follow the ledger time. A misaligned relay only causes padding. The sum of a shared link assumes, as path probes do, that origins agree within a few ms.
- **At the full size** a node sends about 100 datagrams a second, an origin 500 more, and each controller gets 1,000 path reports a second.

## What failed

| First version | Effect | Now |
|---|---|---|
| A suspicion lowered the pacing rate at once | A false one on an idle link paced at 1 kb/s: 14 of 100 seeds failed | Only behind a backlog of 30 ms, and to at least 10% |
| Any queue of 3 ms for 60 ms raised a suspicion, and the counting error was a fixed 10 ms | Full relays measured for 18% of the time, padded 9%, and got 3 false limits in 70 s | A short queue counts only if the demand is unproven, and the error is the fit's spread: 1%, 4% and none |
| The leader dated slots by their arrival | A paused leader admitted on old proofs (seed 159) | Reports carry the ledger time |
| Origins took the ledger time of their `ControllerSession` | After takeovers, one site's link proved nothing; probably the origins' slot numbers differed (seed 74) | The least delay of the present epoch's commands |
| A shared link's window counted in full | It proved 53 Mb/s on a link of 43, as other queues on the paths drained (seed 218) | Below the limit, a window counts as longer by its queue |
| A node's queue of the last two slots explained a path's delay | Each batch hid a downlink's drop once in each cycle, for 5 to 12 s | The least of five slots |
| A wider link's present delay explained it | The same, for up to 12 s | Only a lasting queue, a full link, or a containing link that measures a drop |
| A full link hid all its paths | A drop behind it took 4.6 s | Its delay is subtracted |
| A test was evaluated at the next cycle | Its reports had not arrived, so a shared link's limit never rose (seed 343) | One cycle later |
| The limit was the fitted rate | On real egress links it was up to 4% off, and one that was too high overcommitted for 3.8 s | Less half of the excess counting error, which did not remove the error |

## Results

Five cores of a machine that was compiling, with a build partly at `-O1`; each pair used one executable. Pacing and batches were not measured apart from each other.

### `startup.toml`

`regional`, TLS, `byte_scale` 1, in the order of the runs. Runs 1 and 2 precede the smaller padding. Times are p50/p99 in ms. "Wire" is egress bytes over played bytes, which is about 1.28
without padding. "Queue" is the mean of the relays' egress shapers. "Late" is `max_delay_line_lateness_ms`.

| Run | Decision | Startup | Seek | Viewers | Queued | Downgrades; stalls | Cores: relays; origins | Wire: relays; origins | Queue | Steal; late |
|---|---|---|---|---|---|---|---|---|---|---|
| Probes 1 | 184/661 | 375/997 | 430/1,110 | 352 | 4 | 4; 0 | 1.01; 0.40 | 1.55; 2.10 | 10.8 | 9%; 17 |
| Media 1 | 118/316 | 243/454 | 255/430 | 356 | 0 | 0; 0 | 1.04; 0.28 | 1.30; 1.43 | 2.7 | 5%; 22 |
| Probes 2 | 178/635 | 359/1,026 | 414/1,050 | 351 | 1 | 0; 0 | 1.03; 0.44 | 1.55; 2.15 | 10.2 | 8%; 36 |
| Media 2 | 121/342 | 244/588 | 267/814 | 349 | 0 | 0; 0 | 0.99; 0.29 | 1.33; 1.47 | 3.4 | 10%; 57 |
| Probes 3 | 202/678 | 387/1,192 | 491/1,379 | 351 | 87 | 7; 0 | 0.80; 0.40 | 1.55; 2.16 | 9.9 | 11%; 40 |
| Media 3 | 158/526 | 294/1,034 | 375/1,338 | 339 | 111 | **34; 22** | 0.74; 0.30 | 1.35; 1.55 | 3.9 | **31%**; 56 |
| Probes 4 | 205/699 | 394/1,129 | 450/1,196 | 349 | 2 | 4; 0 | 0.79; 0.37 | 1.56; 2.14 | 9.7 | 15%; 38 |
| Media 4 | 119/192 | 242/419 | 253/464 | 356 | 0 | 0; 0 | 1.00; 0.23 | 1.30; 1.36 | 2.8 | 3%; 19 |
| Probes 5 | 182/624 | 379/1,075 | 433/1,070 | 350 | 1 | 0; 0 | 0.97; 0.38 | 1.56; 2.14 | 10.1 | 9%; 28 |
| Media 5 | 129/279 | 258/472 | 280/516 | 355 | 0 | 0; 0 | 0.83; 0.26 | 1.30; 1.41 | 2.3 | 19%; 36 |

Healthy relays got an egress limit in Media 2 (one), Media 3 (seven) and Probes 3 (three changes). No run with probes had as much steal as Media 3. Two earlier runs with media and trace
logging had startup p99s of 592 and 1,051 ms. The `capacity` threads take 0.18 to 0.30 cores, against 0.28 to 0.33.

### The drop matrix on real processes

`profile`, seed 1. Each cell is detection/clearing in seconds, and the error of the estimate. A, B and C are successive builds. B ran two clusters on three cores.

| Case, `regional` | Probes | Media A | Media B | Media C |
|---|---|---|---|---|
| `origin1_drop` | 0.35/0.46, 0.5% | 0.36/0.56, 0.5% | | 0.31/0.42, 0.6% |
| `origin3_drop` | 0.69/0.77, 0.8% | | **1.15**/1.63, 2.0% | 0.46/0.57, 3.8% |
| `ingress3_drop` | 0.29/0.36, 0.2% | 0.39/0.48, 0.3% | | 0.34/0.41, 0.6% |
| `egress3_drop` | 0.40/0.48, 2.6% | 0.49/0.60, 2.3% | | 0.33/0.39, 1.6% |
| `declared_drop` | 0.50/0.64, **7.1%** | 0.31/0.51, 0.8% | | 0.37/0.48, 0.4% |
| `undeclared_two_sites` | | | **3.63/7.86**, with stalls and a takeover | 0.31/0.41, 1.5% |
| `undeclared_overlapping` | Never overcommitted | | **1.46**/1.58, 2.3% | **1.43**/1.48, 4.1% |
| `egress3_idle_drop` | | | No violation | |

On `rural`, C had `ingress3_drop` 0.42/0.55, `declared_drop` 0.34/0.59, `undeclared_one_path` 0.45/0.58, no violation in `origin1_idle_drop`, and `egress3_drop`
0.63/**3.83** with an estimate 3.8% too high. The last build, which lowers an uneven fit, had 0.47/0.56 there and 0.43/0.51 in `origin3_drop`. Its estimates were still 3.7% and 3.3% too high,
so that margin showed no gain, and the error is probably a bias of the egress count.

In C's `egress3_drop`, padding took 0.9% of the full links and 0.1% of the others. In `declared_drop` it took 5 to 7% of the nodes' links, because the full backbone spreads the batches.

### Simulation

| Run | Probes | Media |
|---|---|---|
| 40 origins, 300 relays, 10 regions, 4 sites, 2,000 plays a second for 14 s, no cache: queued plays of 27,600; startup p99 | 217; 925 ms | 0; 138 ms |
| Seeds 1 to 500, build C | | 498 pass; 125 and 367 fail. The last build passes all, but nothing in it addresses those two |
| 32 drops of nodes' and shared links on `regional`, build C | | All meet their targets; detection takes 0.27 to 0.49 s, and 0.92 s in one `undeclared_overlapping` |
| Flapping, recovery, `both_directions` and 512 KiB clients: 9 runs, build B | | All meet their targets |
| `origin1_deep_drop`; `origin1_deep_drop_90`: suspensions, where 15 and 164 are required | 17; 180 | 16; 172 |
| `unmatched_bottleneck.toml`: detection | 2.9 s | 4.3 s |

With the switch off, two seeds gave the same history hashes as builds without this code. With it on, a seed takes about twice the CPU time.

## Nodes on busy hosts

Real processes on six cores of a machine that was compiling, mostly built at `-O1`. The host stole 0 to 50% of them, so rows differ in more than their change. `SPDLOG_LEVEL=trace` logs each slot.

### A late node could not prove its link

A pacer with a burst of 4 ms lost all time by which its worker woke later than that, so a node that ran half of the time proved half of its link. Now a caller that had to wait may use
up to 40 ms of the lost time, and so may padding. Two origins and four relays had links eight times as fast as configured, `byte_scale` 1/16, and 56 plays a second up to a third of the origins'
links. Signals stopped each node at random, for exponentially distributed times.

| Build | Mean run; mean stop | Steal | Queued of 1,407 plays | Time in which an origin's `measured` was 10% below its target |
|---|---|---|---|---|
| No catch-up | 15; 20 ms | 36% | 89 | 24% |
| Catch-up | 15; 20 ms | 30% | 0 | 0.6% |
| Catch-up and routine pacing | 15; 35 ms | 11% | 29 | 17% |

No play was refused, and nobody stalled. The first version of the catch-up ended a wait at the next transfer. A waiter that found only stale entries left its mark, so the next batch began with a burst of 40 ms.

### False limits

We expected late acknowledgements. The traces showed links that really were slow: a host that stops a virtual CPU stops the shaper on it, so all timestamps wait and the rate falls. `startup.toml` for 30 s:

| Build | Disturbance | Steal | Links with a false limit, of 20 |
|---|---|---|---|
| First version | The delay lines and viewers stopped for a third of the time | 33% | 2 |
| | Twelve busy loops | 37% | 1 |
| Timestamps must cover the time; most slots must be slow | The same stops | 27% | 0 |
| | None, four runs | 31, 35, 46, 50% | 0, 1, 10, 8 |
| And withheld time is excused | None, six runs | 0 to 19% | 0 |
| The last build | The same stops as at first | 22% | 0 |

- **Withheld time** is the lateness of the node's own wakeups, which come every 5 ms in a measurement. Only a shortfall beyond it is a drop. In the six false limits that we read, slots were up to 69 ms long.
  The host never again stole over 40%, so the last rows do not repeat the hardest condition.
- **Its cost.** Waiting behind other threads counts too, though it stops no shaper. With three clusters on six cores, real drops took 1.4, 1.7 and 2.4 s. So wakeups under 4 ms late do not count, and nothing excuses a queue that
  stays above 40 ms.
- **Failed: requiring more submitted than delivered.** An origin submits only what its sockets take, so a real drop took 1.02 s. A queue of 20 ms now suffices instead.
- **Failed: taking 3 ms off every timestamp.** Paced connections keep only 5 ms in their own host's queue, so the drop of an only origin took 0.84 and 2.05 s. It now applies only if the delivery has gaps.
  That run also showed that padding which met a busy pacer was discarded. With both fixes, those cases took 0.32 and 0.42 s.
- **A relay that reached no origin** padded other relays' full ingress links, and took their queues for its own in one of two runs of that test. Its egress is now blamed only while an origin answers: four of four runs passed.
- One relay's egress dropped by 75% as another relay was killed: no other link got a limit, and nobody stalled (one run, 2% steal).

### The bias of egress limits

Padding goes to near peers, so it was acknowledged up to 60 ms sooner than the media that it displaced during a measurement. It now counts later by the difference of the two mean round trips.
`origin3_drop` on `regional` went from +6.1% to -0.3%, and `egress3_drop` on `rural` from -5.6% and a later false increase of 12% to -2.2%. Selective acknowledgements and short segments were not the cause.
With a mean over the last megabyte of padding, `origin3_drop` on `rural` was still 4.5 and 6.0% too high, because relays had pulled that padding. With the round trip of the last slot it was 0.5 and 0.1% (seeds 1 and 2).
Acknowledgements that are late at the start of a measurement raise a least-squares fit too. That failed the black-box test of an origin's drop to 22 Mb/s in 3 of 31 runs. A count can only lag, so the limit is now capped by
the slope of the counts' upper convex hull. On 30 recorded drops the errors were -6.2 to +4.8% for the fit, -2.5 to +3.6% for the hull, and -2.3 to +2.0% for the hull with the suspicion's slots. All 40 further runs passed, with errors of -2.9 to +3.6%.
A queue of the opposite direction also delays acknowledgements, so a fit is dated back by it if that halves its error. Only a unit test shows that gain, from -21% to under 3%, because scaled links let acknowledgements pass.

## Loss, and blocked UDP

A slot counts as busy if connections with losses carried most of the recent bytes, and no path shows a deep queue. Losses do not say where they occur, so the measurement adds a quarter of padding on other paths:
if that arrives in addition, the link is no bottleneck. Without timestamps, a cycle that fails to prove the demand takes the place of the losses. One run each on `regional`:

| Bottleneck | Found after | Error | Stalls |
|---|---|---|---|
| A 40% drop of an ingress with a queue of 5 ms | 0.26 s | 0.5% | 0 |
| A policer at 40% of an ingress, whose bucket holds 1 s and lasted about 2 s | 2.6 s | 3%; one false increase, for 0.7 s | 0 |
| The same on an egress | 2.6 s | 9%, partly because the policer counts one header for each offloaded packet | 0 |
| A policer at the mean rate of the media, in either direction | Never: the bucket passes every batch | | 0 |
| A 40% drop of an egress with all UDP blocked | 0.68 s | 2.7% | 0 |

## Startup and queues

`startup.toml` for 30 s on `regional`, one run each. Times are p50/p99 in ms. The queue is the mean backlog of the relays' egress shapers, from about 480 readings. All rows pace an origin's connection at 1.1 times its relay's rate.

| Pacer's burst | Routine rate | Steal | Queue, ms | Decision | Startup | Seek |
|---|---|---|---|---|---|---|
| 4 ms | 100% | 7% | 2.5 | 117/192 | 234/436 | 246/357 |
| 2 ms | 100% | 4% | 1.8 | 106/182 | 219/411 | 239/375 |
| 4 ms | 90% | 11% | 2.1 | 116/231 | 230/477 | 249/442 |
| 2 ms (chosen) | 90% | 1% | 0.8 | 100/143 | 206/337 | 218/311 |
| The same on a later build | | 0% | 1.0 | 97/159 | 205/501 | 211/383 |

The relays' workers took 0.94 cores without the origins' pacing and 0.49 with it, at 7 and 31% steal, but also 0.40 without it at 46%. So its own gain is not established.

| Phase of the chosen row | p50 | Least | Cause of the rest |
|---|---|---|---|
| TCP and TLS | 47 | 40 | Queues |
| The decision | 53 | 44: the access round trip, two on the backbone and the append | Queues |
| The first TLS record, which exceeds the initial window | 30 | 20 | Queues, and 13% of redirected plays |
| The first frame | 21 | 20 | |
| The rest of the burst | 52 | 40 | The burst's 17 ms on the link |

So the least time of this protocol is about 165 ms, and **slow start is what stands between it and 150 ms**. The origin's bytes are at the relay in time. Linux takes a larger initial window only from a route or a privileged program.

### Against the probes

`a86cadc2` with probes at `-O2`, and the present design partly at `-O1`, alternately, with at most 1% steal. Two runs each. The seeks of the second also reuse their connection, which is another change.

| Build | Decision | Startup | Seek | Cores: relays; origins |
|---|---|---|---|---|
| Probes | 174/612, 179/648 | 335/967, 350/1,108 | 455/1,160, 438/1,159 | 0.74, 0.72; 0.34, 0.33 |
| Media | 100/157, 99/318 | 210/361, 206/422 | 102/282, 108/260 | 0.45, 0.47; 0.19, 0.21 |

## The drop matrix after these changes

`profile`, seed 1, on six cores that other programs also used. A and B ran three clusters at a time, and their load processes were up to 0.8 s late; C ran two. A precedes the fixes for an only origin,
B the limits on excused time, and C the padding's last round trip. Cells are detection/clearing in seconds and the estimate's error. Bold ones missed a target.

| Case | A, `regional` | B, `regional` | C, `regional` | B, `rural` | C, `rural` |
|---|---|---|---|---|---|
| `origin1_drop` | 0.84/1.00, 0.3% | 0.32/0.55, 0.6% | | 0.50/0.83, 1.2% | |
| `origin1_two_drops` | **2.05/2.22**, 0.2% | 0.42/0.54, 0.3% | 0.44/0.58, 1.0% | **1.75**/1.88, 2.0% | 0.43/0.58, 1.3% |
| `origin1_new_streams` | | 0.37/0.47, 1.3% | | | |
| `origin3_drop` | 0.39/0.42, 2.0% | 0.42/0.56, 2.1%; **54 stalls** | 0.34/0.40, 1.6% | 0.68/**3.54**, 4.5% | 0.36/**3.36**, **6.0%** |
| `origin3_two_drops` | 0.28/0.35, 0.2% | | | 0.75/0.75, 0.8% | |
| `origin3_new_streams` | | 0.73/0.92, 0.9%; **47 stalls** | 0.52/0.58, 0.4% | | |
| `ingress3_drop` | 0.39/0.47, 0.4% | 0.39/0.60, 0.2% | 0.36/0.44, 0.2% | **1.36**/1.81, 0.5% | 0.30/0.41, 0.0% |
| `ingress3_two_drops` | 0.51/0.53, 0.2% | | | 0.23/0.49, 1.5% | |
| `egress3_drop` | 0.47/0.61, 3.8% | 0.38/0.58, 3.2% | | 0.42/0.65, 0.1% | 0.31/0.45, 1.9% |
| `egress3_two_drops` | 0.35/0.47, 1.6% | **2.38/2.38, 67%; 5 stalls** | 0.33/0.41, 1.6% | 0.80/1.02, 2.2% | |
| `egress3_new_streams` | | Never overcommitted, 1.3% | | | |
| `egress3_relay_kill` | Cleared in 0.65; **7 stalls** | | Cleared in 0.48 | | |
| `egress10_drop` | 1.00/1.11, 1.2%; **3 changes of a stream** | | | | |
| `both_directions` | 0.44/0.46, **10.8%; 6 stalls** | | | | |
| `declared_drop` | 0.32/0.55, 1.2% | | | 0.35/0.69, 2.2% | |
| `undeclared_drop` | 0.35/0.55, 1.2% | | | 0.32/0.67, 0.6% | |
| `undeclared_two_sites` | 0.33/0.63, 1.7% | | | | |
| `undeclared_overlapping` | **1.13**/1.20, 2.2% | | | | |
| `undeclared_one_path` | 0.48/0.53, 1.3% | | | 0.49/1.03, 4.6%; **409 stalls** | |
| `takeover` of `origin1`, `origin3`, `ingress3`, `egress3` | Cleared in 0.38 to 0.61 | | | | |
| `idle_drop` of the same | No violation | | | No violation | |

Every run with stalls had load processes that were 0.24 s late or more. We did not trace those stalls. Alone and on the last build, `both_directions` had 0.62/0.63 and 1.8%, `egress10_drop` 0.32/0.46 and 2.0%, and
`undeclared_one_path` on `rural` 0.39/0.51 and 0.6%, all without a stall. The fault matrix did not run.

The `real_time` tests ran twice, three at a time. In the first run, a relay's failures stalled viewers while the load processes were 0.8 s late. The second found the relay that reached no origin. It also found a test
that required a decision to take at least 240 ms on `rural`, which was the least time through a controller; through a relay that is 220 ms.

## Remaining work

```sh
benchmarks/drop_matrix --network regional --jobs 4 _profile_    # also rural, and fault_matrix
benchmarks/drop_matrix --network regional --jobs 3 steady_profile    # ten minutes without a drop
```

1. Run both matrices whole on an idle machine.
2. Slow start: [filler](slow-start-filler.md) has since gained one round trip.
3. A limit that is 3 to 5% too high [is now corrected](starved-hosts.md#a-limit-that-is-too-high).
4. The `capacity` thread takes about 2% of a core in every node, half of it in the kernel, for 50 wakeups and 100 datagrams a second. No function has over 4% of that, so only fewer slots would lower it.
5. With all nodes running for 4 ms of every 200, no node's link got a limit, but the leader still logged 119 changes for a drop, presumably from late delivery. That case of `test_cpu_shortage.py` remains an expected failure.
6. A policer with a large bucket passes proofs, and a shared link has no loss signal. A route that grows by over 20 ms on all paths can look like a drop.
