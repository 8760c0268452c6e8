# Performance before 0.4.0

The manual's figures for releases 0.1.1 to 0.3.0, and those of 0.4.0's builds that still measured capacity with probes ([Overload](#overload)). [The manual](../docs/performance.md) has the present ones.
Slashes separate repeated runs; any other figure is from one run. Viewers are the fewest at the top rendition during the measurement window.

| Machine | Hardware |
|---|---|
| Large | A virtual machine with 32 AMD EPYC cores at 2.6 GHz and 128 GiB |
| Medium | Virtual machines with 8 cores, on shared hosts |
| Small | Virtual machines with one such core, on shared hosts |

"Real" titles are rotated and rescaled copies of seven frame-size traces, from F. Fitzek and
M. Reisslein (TU Berlin) and the Arizona State University video trace library. A scenario takes them
in `catalog.traces`. Unless stated, the command is `wavelength bench scenarios/NAME.toml --output DIR`,
on a large machine.

## Overload

A large machine runs all nodes and viewers. The commit is `755e9de8`, or an earlier one of this release for the backlog with probes or with clients of 0.3.0. Those builds measured capacity with probes.

| Run | Result | Target |
|---|---|---|
| `bench-control --relay-calls` with 340 emulated nodes, rising from 2,000 to 130,000 plays a second | 14,600 a second are admitted at a p50 of 20 ms, and 16,000 at 67 ms. At 114,000 to 130,000, 13,200 to 14,800 are. Latency is normal within 2 s of the end | 90% at ten times the rate |
| `backlog`: 16,000 plays at once beside 2,000 a second, `measure_capacity = false` | None is unanswered or refused. Latency is normal after **9 s**, or 11 to 13 s with probes. On separate machines, after 4 to 5 s | All answered; 5 s |
| The same with clients of 0.3.0 | Admissions resume within 10 s, but **24,792** plays get no reply and the p99 stays at 4 s | 10 s |
| `dead_region`; `dead_region_large`: 3,300; 22,000 viewers lose all relays, `measure_capacity = false` | Every play of the healthy region is admitted. Its startup p99 over the run is 26; 39 ms, against 16; 21 ms before the failure. In the first 5 s after it, that is **233; 550 ms**. With probes, it is **189; 249 ms** over the run | p99 rises by under 50 ms |
| `dead_region_large` with clients of 0.3.0 | While the region is dead, the other's startup p50 is **0.5 s** and its p99 up to **6.8 s**. Both are normal within 18 s of the restart | 10 s |

The backlog's handshakes need 42 s of CPU time, and that machine has about 7 spare cores. The dead region's own viewers stall until its relays return, which `bench` reports as violations.

## The main job

`main_job`, with generated titles on the `ideal` network and `byte_scale` 1. The two commits ran alternately on an otherwise idle machine, each on its own testbed. No run had a violation.

| | 0.2.0 (`a190e7a`) | `f086291` |
|---|---|---|
| Viewers | 5,234 in each run | 5,240 in each run |
| Decision p99, ms (target 25) | **28.2/25.6**/24.8 | 12.3/12.7/11.8 |
| Startup p50, ms | 806/806/806 | 82/83/82 |
| Startup p99, ms | 835/832/831 | 805/805/804 |
| Seek p99, ms | 816/817/815 | 93/93/91 |
| CPU time of the machine, s | 1,017/990/974 | 985/1,022/1,010 |

## Viewers carried

Commit `d55787e`, on the `ideal` network. [The comparison with HLS](../docs/compare-hls.md) has its own page.

| Run | Result | Target | Generated titles | Real titles |
|---|---|---|---|---|
| `wavelength plan scenarios/six_hour_evening.toml` | Goodput played | 93% | 93.2% | 93.1% |
| | Viewers over those of [the policy](../docs/admission.md#policies) `peak` | 2 | 2.13 | 2.13 |
| | Viewers over those of `remaining_peak` | | 1.77 | 1.89 |
| [3,000 plays in 5 ms](bursts.md), `byte_scale` 1/4 | Viewers over those of a ramp, % | 97 | 99.4/97.6/97.3 | |
| | Decision p99, ms | 100 | **210/159/148** | |
| `mass_pause_and_seek`, `byte_scale` 1/16 | Resume p99; seek p99, s | 1.5; none | 0.32; 3.0 | |

## Real networks

Unless stated: TLS, and one run at a time on a machine of 4 or 8 cores on a shared host. [The profiles](../docs/promises.md#the-supported-network) are defined with the promises.

### Without faults

`rural.toml` for 110 s with real titles, each profile's `[network]` and a new seed for each run: `byte_scale` 1, buffers of 1 to 16 MiB, and more demand than
capacity. Half of the runs have `default_bbr`. Latencies are ranges over the runs. The commit is `d0961c8`, with four runs at a time on a large machine.
`poor` is from `81236a3`, which has no start bursts.

| Profile | Runs | Admitted | Violations (target 0) | Decision p50; p99, ms | Startup p50; p99, ms | Egress played |
|---|---|---|---|---|---|---|
| `regional` | 6 | 6,709 | 0 | 108-109; 179-287 | 371-395; 766-871 | 60-62% |
| `rural` | 6 | 6,546 | 0 | 263-265; 576-681 | 853-887; 1,573-1,727 | 58-60% |
| `poor` | 1 | 1,083 | 0 | 485; 1,293 | 2,267; 3,197 | 42% |

With six relays, a sixth of the egress is spare.
On [15 separate machines](delay-line.md#a-second-check-on-separate-machines), none of 1,016 viewers stalled on `rural`.

### Startup and seek on full links

`startup.toml` with real titles and each profile's `[network]`: links 95% full, `byte_scale` 1, commit `d0961c8`, three runs at a time on a large machine.
No run had a violation. Every target is missed, mainly because each round trip waits in [the queues of media and probes](start-bursts.md#each-change-alone).

| ms | `ideal` | `regional` | `rural` |
|---|---|---|---|
| Decision p99 | 245/333/332 (target 25) | 346/429/395 | 674/690/710 |
| Startup p50 | 211/196/218 | 438/436/419 (350) | 956/977/972 (800) |
| Startup p99 | 673/730/759 (250) | 1,052/981/1,045 (600) | 1,892/2,046/1,827 |
| Seek p50 | 253/246/275 | 429/373/398 (250) | 896/784/734 |
| Seek p99 | 648/625/769 (250) | 988/955/1,114 | 1,918/1,780/1,602 |

### Faults and drops

`byte_scale` 1/16, at most four cases at a time on an otherwise idle machine. The drop matrix ran with seed 1 under `profile`, without
its `steady` and `full_size` cases and 11 of the other 104 on each network.

| Run | Commit | `regional` | `rural` | Target |
|---|---|---|---|---|
| `benchmarks/fault_matrix` without `relay_without_outbound`: cases with a violation | `5a23a5c` | 0 of 35 | 0 of 35 | 0 |
| `benchmarks/drop_matrix`: cases with a violation | `9480eef` | **1 of 93** | **2 of 93** | 0 |
| Further drop cases that miss another target | `9480eef` | **11** | **18** | 0 |
| Goodput of a declared bottleneck link played after 75 s, by a ramp; a burst | `9480eef` | **84.7%; 83.7%** | **84.6%; 84.0%** | 85% |
| The same, undeclared | `ddaae1a` | 82.6%; 85.1% | 83.6%; 84.4% | 80% |
| The three `steady` cases, ten minutes each: false drops | `d489dfe` | 0 | Not run | 0 |

The slowest failover of the fault matrix took 2.24 s (target 3). The three violations are [known exceptions](../docs/known-issues.md), and none is a stall.
With six cases at a time, ramps that coincide lack CPU time, and streams stall. [The journal](final-matrices.md) lists each case.

A 30-minute `benchmarks/soak` of `58b67ed` on `regional` had no violation in 5,122 failovers of at most 1.89 s. It [failed the growth check](final-soak.md) of the `store` processes' memory, which they now return. Its samples also fail the raw check for the controller that restarts.

### A backbone drops from 10 to 6 Gb/s

The drop matrix's `full_size` cases of a shared link, on a large machine. Each cell has the seconds until the drop was detected (target 1) and cleared (2).
`ideal` has `byte_scale` 1, no TLS, 4,300 to 9,300 admitted viewers, and commit `2258379`; none stalled or was suspended.
`regional` has TLS, `byte_scale` 1/8 (1/16 with overlapping links), slower ramps, 12 cores, and commits from `1a8e00e` to `6c641fa`.

| Case | `ideal`, declared | `ideal`, undeclared | `regional`, declared | `regional`, undeclared |
|---|---|---|---|---|
| One link | 0.43; 0.90 | 0.43; 1.14 | 0.50; 1.57 | 0.53; 1.98 |
| During a takeover | 0.80; 1.12 | 0.97; 1.29 | 0.42; 1.32 | 0.85; 1.64 |
| Two shards | 0.39; 0.64 | 0.58; 0.81 | 0.46; 1.44 | 0.43; 1.39 |
| Overlapping links | 0.42; 0.70 | 0.59; 0.77 | 0.42; 1.24 | 0.57; 1.46 |

Full quality returned within 24 s of the recovery on `ideal`, and 35 s on `regional` (target 60). Three further `regional` runs were worse: a takeover
cleared after 2.08 s, and two runs whose load generator was over 0.7 s late took 4.3 and 6.1 s and had stalls.
On an otherwise idle machine, `ddaae1a` cleared a declared link's drop 2 s after a ramp of 7,000 viewers in 14 s after 0.92/1.18 s, without a stall (`regional`, `byte_scale` 1/16).
On separate machines, an undeclared cap between two sites that fell from 500 to 300 Mb/s was detected in 0.65 s and cleared in 0.86 s.

[The simulation](../docs/simulation.md#failing-seeds) and [the control plane with a connection for each device](handshake-priority.md) have their own figures.

## Figures of release 0.1.1

The remaining sections are from commit `871f652` unless another is named, on the `ideal` network and the testbed of that release. `d0ce16b` lacks only
its change to renegotiation, and `79f49b8` also a fix of an origin's deadline order. `289af32` is a commit of release 0.1.0. Origins now
verify what they serve, which [doubles their CPU time without TLS](../docs/replication.md#verification).

### Viewers on fixed links

`byte_scale` 1/16, more demand than capacity, a relay kill after the window, two clusters at a time, commit
`d0ce16b` (`79f49b8` for `mass_pause_and_seek`). No run had a violation.

| Scenario | Result | Target | Generated | Real |
|---|---|---|---|---|
| `full_relays` | Viewers | | 19,420 | 18,924 |
| | Viewers with `peak` | | 9,463 | 9,288 |
| | Ratio | 2 | 2.05 | 2.04 |
| | Goodput played | 85% | 89.8% | 88.3% |
| `full_origins` | Goodput played | 85% | 87.1% | 86.1% |
| `premiere` | Viewers of the title, over the 430 that its origins carry unshared | 10 | 17.4 | 17.5 |
| | Seek p99 | | 0.83 s | 0.83 s |

The ratio depends on the titles that the seed draws. [The journal](admission-tuning.md) has
earlier runs of `plan` for seeds 1 to 4, at 1.84 to 2.05 (generated) and 1.95 to 2.05 (real), and the cost
of backups, slack and placement.

### Failures

| Run | Result | Target |
|---|---|---|
| `benchmarks/fault_matrix --jobs 12`: 36 cases, seed 9321, `byte_scale` 1/16 | No violation; 1 stall within 3 s of a failure | No violation |
| | Failover at most 0.26 s after a kill, and 1.32 s after silence or a partition | 0.5 s; 2 s |
| | Admission outage at most 0.92 s | 1.5 s |
| The kill in `full_relays`: about 650 streams | No stall. Failover at most 0.20 s (generated) and 0.17 s (real) | 0.5 s |
| 13 small machines, 140 viewers, TLS, 20 ms round trip, 0.1% loss, `byte_scale` 1/4, `79f49b8`: power loss and partitions | No violation; failover at most 2.005 s; p99 of decisions 381 ms, of startups 1,118 ms, of seeks 1,022 ms | No violation; 2 s |
| The same: clock skew, pauses, full disks, capacity caps | No violation; drops detected in 0.81 s and cleared in 0.86 s; one estimate 6.7% low | No violation; 5% |
| The same: every server without power for 6 s | No lost admission or title, no wrong frame; streams are interrupted for up to 13.9 s | No loss |
| `wavelength simulate --seed 95000000 --seed-count 20000` | None fails | None fails |
| `benchmarks/soak --seed 9101`: 30 minutes on 3 cores, `byte_scale` 1/16, `79f49b8` | No violation or remaining reservation; 6,371 failovers of at most 1.53 s. The growth check fails for one etcd's memory (55, 47 and 61 MiB), which restarts lowered in the middle third; it [levels off](bugs/etcd-memory-growth.md). Under these faults, p99 is 35 ms for decisions outside takeovers, and 1,087 ms for startups | All level off |

[The journal](final-audit.md) has the runs of release 0.1.0 on 50 machines.

### Capacity drops

`capacity_drop` lowers a link from 10 to 6 Gb/s under 6,206 streams at `byte_scale` 1. The drop is
detected in 0.46 s (target 1 s) and cleared in 1.00 s (2 s), with no violation or suspension. No stream
changes more than twice, and 0.95 of the necessary quality is removed (at most 1.1).

`benchmarks/drop_matrix --seeds 9311` has 168 cases, most at `byte_scale` 1/16 and run ten at a time. None has a
violation, and 164 meet every target. The table has three misses, and `spare_origins` under `peak`
lacks a recorded downgrade count. `steady`, the 90% drops and most cases of flapping and of 80% drops are from `d0ce16b`.

| Figure | Worst case | Target |
|---|---|---|
| Detection; clearing, for drops of 40% with no other failure | 0.57 s; 0.82 s | 1 s; 2 s |
| The same with a takeover or a relay kill | 1.04 s; 1.08 s | [2.5 s; 3.5 s](../docs/promises.md#p3-during-another-failure) |
| Failover after a relay kill during a drop | 0.90 s | 3 s |
| Error of the estimate after a drop of 40% | 4.0% | 5% |
| Schedule changes of a stream | 2; in one case 3, counting the upgrade that completes a seek | 2 |
| Time until full quality after a recovery | 49 s | 60 s |
| Renegotiations; queue timeouts in ten minutes of steady load | 0; 0% | 0; 5% |
| Suspensions at an 80% drop of the only origin: `profile`; `peak` | 16; 0 | 26; 0, which the floors require |
| The same at 90% | **168**; 130 | 165; 132 |
| Quality removed from 512 KiB clients at a relay's egress, over the proportional share | **1.38** | 1.1 |

The matrix understates two limits. Simulated, an 80% drop under 8,200 streams of 0.9 Mb/s suspends 784/870/876,
where the floors require 183/192/210, because the frames before each switch are still of the top rendition; see
[the journal](deep-drop-prefetch.md). And 12 of 32 simulated seeds of the 512 KiB case exceed 1.1, by up to
1.70. For some, [no choice of renditions](small-buffer-drops.md) meets it.

On slow links these figures depend on that testbed's small offload packets, which model a
physical link. With a software shaper's 64 KiB packets, detecting an 80% drop takes a mean of 0.57 s, not 0.35 s.

### Scale

Each scenario has a capacity drop, and kills a relay, an origin and a controller. None had a violation,
and the slowest reclaim took 15.05 to 15.22 s (15). The links of `evening_peak` are under half full, so its drop overcommits nothing.

| Scenario | `byte_scale` | Viewers | Target | Limit | Decision p99, p99.9 outside the takeover, ms (25) | Startup p99, p99.9, ms (1,000) |
|---|---|---|---|---|---|---|
| `evening_peak` | 1/16 | 82,899 | 200,000 | CPU time | 25, 623 | 1,488, 2,013 |
| `reduced_peak` | 1/16 | 74,169 | | Links | 16, 50 | 822, 839 |
| `full_bit_rate` | 1 | 21,861 | 25,000 | CPU time | 18, 44 | 830, 1,767 |

Origins, relays, shapers and viewers share the machine, and admission stops at 80% of its CPU time.
200,000 viewers would need an estimated 40 busy cores, mostly for packets in the kernel; see
[the journal](evening-peak.md). That estimate is for 64 KiB offload packets. The testbed's smaller ones cost
scaled relays 11 to 15% more CPU time.

### Control plane

`wavelength bench-control scenarios/NAME.toml` offers 20,000 plays a second for 60,000 titles. Relays and
origins are **emulated**. The target is a p99 of 25 ms; the limit is the busiest shard's core thread.

| Scenario | Streams | Admitted | Play p50, p99, p99.9, ms |
|---|---|---|---|
| `control_plane_shard` | 182,000 | 18,629 a second, beside 18,499 releases; 7% are shed, at a p99 of 10 ms | 26, 60, 70 |
| `control_plane_tenfold`: 4 shards, 3,400 nodes | 2,069,000 | 99%; the rest are shed | 10, 112, 218 |
| The 3 s after its busiest leader is killed | None is lost | 75% | 9, 1,878, 1,987 |

Near that limit, the figures vary with the host's load.
[The journal](deferred-ledger-updates.md) has one shard at lower and higher request rates.
In `wavelength simulate scenarios/sharded_origins.toml --seed 1`, four shards carry 8,226 viewers and one
carries 8,269, a loss of 0.5% (at most 3%; commit `289af32`).

### Precomputation

| Run | Result | Target |
|---|---|---|
| `precompute_benchmark`: 216,000 frames on one core | Generated: 4.0 ms. The slowest real trace: 5.8 ms | 10 ms |
| `catalog_benchmark DIR 60000 1` | 75 s and 4.3 GB. Real titles would take an estimated 8.6 GB | 120 s; 8 GB |
| Opening that catalog from the page cache | 0.18 s | 2 s |

[The journal](title-records.md#60000-published-titles) has the times of commands and pages with
60,000 ingested titles.

## Admission policies and floor backups

| Policy | Reserves on a link | Viewers of `profile` over its own: generated titles; real traces |
|---|---|---|
| `profile` (default) | The schedule itself. The sum of all schedules must fit in every future second | |
| `remaining_peak` | The highest rate that the schedule has yet to reach | 1.74 to 1.92; 1.88 to 1.95 |
| `peak` | The startup, and then the schedule's peak rate until the end | 1.83 to 2.04; 1.95 to 2.03 |

The ratios are from `wavelength plan scenarios/full_relays.toml --policy NAME`, with seeds 1 to 3. In
`six_hour_evening.toml` they are 1.77 and 1.89 for `remaining_peak`, and 2.13 for `peak`.

| | Full backups | Floor backups |
|---|---|---|
| Goodput played in `wavelength plan scenarios/six_hour_evening.toml`, 30 relays | 90.8% | 93.2% |
| 12 full relays on `rural`, of which one falls silent; 48 simulated runs: viewers admitted in a run | 1,051 | 1,134 |
| Downgrades in a run | 14 | 39 |
| Failovers with a stall, all within P5's 3 s | 0.5% | 1.1% |

## Clients of 0.3.0 in a burst

On the machines of [the full size](full-size-with-media.md), at `d909dee8` with 11 to 15% steal, 120,000 plays came within 1 s from clients of 0.3.0 whose controller URLs named relays, and 2,000 a second followed.
116,000 got no reply. Admissions were normal from 16 s, but most plays were refused again from 26 to 34 s; the target was 10 s. When they called the controllers, they did not recover within 50 s.

## HLS on nginx, in release 0.1.1

![Viewers, stalls, refusals and startup time against offered load](../docs/images/compare-hls.svg)

The plot is of release 0.1.1, on the `ideal` network and without playlist downloads.
Each point is one run with `--seed 7731` at `byte_scale` 1 on AMD EPYC virtual machines: commit `d0ce16b`, ten at a
time on 32 cores. nginx's points for steady links are from `289af32` instead, each alone on 8 cores. Run five or ten at a
time, those stalled even at 50% load, which the links' rates cannot explain. The values are in [compare-hls.csv](../docs/images/compare-hls.csv).

- **nginx carries more viewers.** It refuses nobody and lowers their quality instead, so from 100%
  load it has more stall-free viewers. It plays more video, because it keeps no capacity for a relay
  failure or for later scenes. Its median startup is shorter, and after a drop more of its viewers
  are at the top rendition.
- **Wavelength keeps what it admits.** On steady links nobody stalls, and nearly every admitted viewer
  stays at the top rendition at any load. After a drop, none of its viewers stall, against 1 to 66
  of nginx's. Its p99 startup is at most 0.86 s at any load; nginx's grows to 3.1 s. It starts to
  queue requests at about 75%.
