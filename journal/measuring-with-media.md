# Measuring capacity with the media itself

`measure_with_media` is off. [The manual](../docs/capacity.md#the-model) has its model. It is meant to replace the probes, and
[the remaining steps](#remaining-steps) say what must come first.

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

## Remaining steps

```sh
wavelength simulate --measure-with-media --seed-count 500
benchmarks/drop_matrix --measure-with-media --network regional [--simulate] PATTERN    # also fault_matrix
SPDLOG_LEVEL=trace wavelength simulate ...    # or bench: a line for each slot of each link
```

1. **False egress limits when the host withholds CPU time.** An egress counts acknowledgements, which a late viewer or delay line holds back. It is unknown whether the shaper slowed too.
   Compare a trace with the shaper's counters. Counting bytes as they leave the host's queue, or requiring a growing backlog of unsent bytes, would tell the two apart.
   After a real drop, an egress limit is also 2 to 4% too high, which can exceed the slack. Check the estimates of selective acknowledgements and of short segments in `TrafficMeter`.
2. **Overlapping undeclared links** miss P3's second. The timestamps of a link behind a full one are often discarded, so its measurement restarts. The simulated links work in parallel and
   without a bound, so a path's delivered rate is not physical there; tune this on real processes. A site's uplink can also get a limit that belongs to a wider link, until its tests pass.
3. **`measured` of a shared link dips** by up to a third where slow relays' queues look like its own (seed 125 of build C: below the reservations for 2.4 s). Use the mean queue of a window, or bytes both sent and acknowledged.
4. **Seed 367** of build C overbooked, because an origin's link kept its old rate for a second after the drop. Probably the model's queued transfers keep their end times. Then run 50,000 seeds.
5. **Late delivery has no successor.** An origin without CPU time, or a bottleneck towards single relays, only lowers `measured`, and sheds no load. Only the paths from one site to one region
   are inferred. `AFullSharedLinkDoesNotHideAnOriginWithoutCpuTime` states what must hold.
6. **Loss is no signal yet**, so a policer or a queue under about 15 ms on a shared link only lowers `measured`. A route that grows by over 30 ms on all paths of a link can look like a drop,
   and a queue that stands for 10 s becomes the baseline. If UDP is blocked, no drop gets a limit, and nothing reports that.
7. **Startup** misses 150/300 ms. Origins do not yet pace a connection at its relay's rate (`SO_MAX_PACING_RATE`), and ingress queues average 5 ms on full links of 200 Mb/s.
8. **CPU time** is about 1.7% of a core for each node's `capacity` thread, and was not profiled. Suspects are the wakeups, the readings of `TCP_INFO`, and the report to `DataNode` in every slot.
9. **Shards** have their own cycles, so their batches do not add up on shared links. Two shards pass the simulated drops; five were not run.
10. Run both matrices whole, and the full size. Then make it the default: open `probe_port` for UDP in the deployment guide and the changelog, add the datagrams to `security.md`, and delete the
    probes' estimators, `capacity/paths/` except the layout and the grid, `DelayProbe`, `PathProbeRunner`, `DeliveryMeter`, the coordinator, both old monitors and `path.proto`.
