# The final measurements of 0.4.0 on one machine

Every run is listed, and **bold** figures miss their target. Each series had an otherwise idle 32-core virtual machine (AMD EPYC, 128 GiB), so figures of different series come from different hosts.
Steal is the time that the virtual CPUs waited for the host, over 32 times the wall time. Cores are means over the measurement window. Paired commits ran alternately, in the order of the rows.

## The evening peak, before and after

Two single runs on different hosts had carried 26,829 viewers at `81150422` and 15,167 at `a9c3c534`, which suggested a regression. Alternate runs on one host show a gain instead.
The scenario is the first 35 s of `evening_peak` with 2,000 titles and no faults: `ideal`, no TLS, `byte_scale` 1/16, window 25 to 35 s. No run had a stall or a violation.

| Commit | Steal, % | Most playing | Cores: relay workers | Origin workers | Relays' `capacity` | Origins' `capacity` | Relays' `server` | Origins sent, Mb/s |
|---|---|---|---|---|---|---|---|---|
| `f0165d40` | 0.14 | 28,303 | 6.05 | 2.47 | 6.09 | 2.08 | 4.27 | 5,349 |
| `bf5c9ece` | 0.09 | 44,058 | 7.70 | 2.62 | 5.08 | 1.59 | 1.54 | 6,644 |
| `f0165d40` | 0.09 | 29,885 | 6.33 | 2.47 | 6.08 | 1.84 | 3.76 | 5,525 |
| `bf5c9ece` | 0.06 | 45,130 | 7.53 | 2.60 | 4.89 | 1.51 | 1.45 | 6,628 |
| `f0165d40` | 0.05 | 31,817 | 6.45 | 2.49 | 5.83 | 1.71 | 3.04 | 5,653 |
| `bf5c9ece` | 0.04 | 45,176 | 7.87 | 2.64 | 5.04 | 1.50 | 1.52 | 6,622 |

The relay workers' cores for 1,000 viewers fell from 0.21–0.23 to 0.18. The older commit admits nobody after 22 s.

The first 100 s at `048c5da5` (0.39% steal, window from 40 s) had at most **45,078** playing, and at least 42,435 at the top rendition, without a violation. 73,371 plays were refused with `no_cpu_time`, and the decision p99 was 41 s.
The 340 nodes' `capacity` threads took 6.9 cores, beside the workers' 9.3. Release 0.1.1 [carried 82,899](performance-before-0.4.0.md) on its own testbed.

## The matrices

`6ef1f2cd`, `--jobs 4`, `byte_scale` 1/16. No case had a violation, and no fault case had a stall in a failover.

| `benchmarks/fault_matrix`, 36 cases; seconds | `regional` (0.33% steal) | `rural` (0.65%) | Target |
|---|---|---|---|
| Failover: `relay_kill` | 0.32 | **0.77** | 0.5 |
| `relay_restart_kept`; `_old`; `_empty` | **1.09**; 0.41; 0.42 | **0.75; 1.00; 1.31** | 0.5 |
| `relay_pause`; `relay_isolate` | 1.30; 1.36 | 1.74; 1.75 | 2 |
| `relay_without_origins`; `_viewers`; `_inbound`; `_outbound` | 1.16; 1.51; 1.05; 1.48 | **2.02**; 1.71; 1.51; 1.74 | 2 |
| An origin is killed or restarted; paused; isolated | 0.07; 0.55; 0.51 | 0.10; 0.82; 0.50 | 0.5; 2; 2 |
| Longest admission outage | 0.70 | 0.93 | 1.5 |
| Startup p99 of the cases | 0.22 to 1.03 | 0.94 to 1.19 | |

All failovers are within P5's 3 s. The slow ones were not traced.

The 77 short cases of the drop matrix ran on `regional`, in three shards with 0.24, 0.08 and 0.15% steal:

```sh
benchmarks/drop_matrix --network regional --jobs 4 '^(?!.*(steady|full_size|flapping|deep_drop|recovery|ramp|burst)).*_profile_'
```

Nobody was suspended. Detection took at most 0.57 s (target 1), clearing 0.64 s (2), and a failover 1.17 s (3). Three cases (`declared_one_path`, `ingress3_drop_1024k` and `egress3_drop_512k`) report 0 for both times, so they time nothing.
72 cases met every target. The report gives no cause for the other five:

| Case | Figure | Target |
|---|---|---|
| `ingress10_drop` | `max_estimate_error` **0.293** | 0.05 |
| `undeclared_overlapping` | `max_estimate_error` **0.123**; `max_quality_removal_ratio` **1.296** | 0.05; 1.1 |
| `egress10_drop_512k` | `max_quality_removal_ratio` **1.527** | 1.1 |
| `declared_downlink`, `undeclared_downlink` | `max_schedule_change_count` **3** | 2 |

The drop matrix did not run on `rural`.

## The main job

`main_job` shortened to 60 s, with the window from 25 s: `ideal`, `byte_scale` 1, and the same file for both commits, each on its own testbed. Every run admitted all 5,628 plays without a violation.
Latencies are p50; p99 in ms, and the decision p99's target is 25.

With TLS, against 0.3.0:

| Commit | Steal, % | At the top rendition | Startup | Seek | Decision | Cores: relays; origins; controllers |
|---|---|---|---|---|---|---|
| `54a7374` | 0.02 | 5,240 | 91; 812 | 80; 126 | 10.0; 17.5 | 3.98; 1.97; 0.23 |
| `048c5da5` | 0.47 | 5,241 | 14; 54 | 9; 62 | 10.9; **46.7** | 4.32; 2.28; 0.33 |
| `54a7374` | 0.02 | 5,240 | 91; 811 | 80; 127 | 10.0; 17.0 | 4.05; 2.03; 0.24 |
| `048c5da5` | 0.16 | 5,241 | 15; 57 | 9; 49 | 12.3; **48.3** | 4.24; 2.21; 0.30 |
| `54a7374` | 0.03 | 5,240 | 92; 811 | 83; 133 | 10.3; 18.4 | 4.17; 2.08; 0.27 |
| `048c5da5` | 0.09 | 5,241 | 14; 57 | 9; 56 | 11.6; **48.4** | 4.15; 2.18; 0.30 |

Without TLS, against the baseline, whose testbed has none. This host's steal was high and uneven, and worse for the newer commit, so these latencies compare poorly.

| Commit | Steal, % | At the top rendition | Startup | Seek | Decision | Cores: relays; origins; controllers |
|---|---|---|---|---|---|---|
| `1b69ea8` | 3.2 | 5,234 | 805; 828 | 807; 868 | 4.0; 15.0 | 3.18; 1.10; 0.15 |
| `24f63f10` | 23.9 | 5,241 | 28; 129 | 26; 136 | 14.4; **111.1** | 3.93; 1.68; 0.38 |
| `1b69ea8` | 8.1 | 5,234 | 815; 846 | 807; 837 | 12.6; **37.7** | 2.77; 1.13; 0.14 |
| `24f63f10` | 6.0 | 5,241 | 21; 68 | 18; 76 | 8.7; **52.3** | 3.67; 1.64; 0.37 |
| `1b69ea8` | 0.2 | 5,234 | 806; 817 | 806; 813 | 5.4; 12.2 | 2.70; 1.04; 0.13 |
| `24f63f10` | 8.9 | 5,241 | 22; 80 | 20; 109 | 9.9; **64.8** | 3.77; 1.65; 0.38 |

The decision p99 is a regression against 0.3.0. In one pair of 40 s runs without TLS, it was 30 ms by default and 15 ms with `measure_capacity = false`; the mechanism is not traced. In the last series, the time is between the connection and the decision, not in connecting.
In its two runs with less steal, that p99 rises with the viewers, from 13–15 ms in the first 2 s to 64–76 ms at the end of the ramp.

## The control plane

`bench-control --relay-calls` at `048c5da5`, with emulated relays and origins. No admission was lost.

| | `control_plane_million` (0.17% steal) | `control_plane_two_million` (0.05%) |
|---|---|---|
| Fewest streams in the window; at the end | **961,237**; 1,014,195 | **1,861,473**; 2,050,758 |
| Plays in the 7 s window: admitted | **27,609** | **89,162** |
| Their p50; p99, ms (target 25) | 93; **317** | 100; **825** |
| `no_capacity`; `no_backup`; `overloaded`; `node_unavailable` | 27,098; 1,143; 12,579; 0 | 42,442; 877; 3,045; 1,003 |
| Slowest admission; slowest seek around the faults, s (target 1.5) | 1.5; **3.9** | **2.3; 3.0** |
| The restarted controller's catch-up, s (target 5) | 3.9 | 3.5 |
| First 90 s, in steps of 10 s: admitted a second; p50, ms | 9,262 to 9,983; 9 to 17 | 16,811 to 19,230; 10 to 25 |

Latency rises from 90 s on, together with the `no_capacity` refusals. Some plays are refused from the first seconds on. The only refusals whose resource was printed name origins' egress.

[The rising load](relay-calls.md#the-leader-under-overload) (0.04% steal), in steps of 4 s. Each p50 is the median of the seconds' p50s.

| Offered a second | 3,500 | 6,500 | 8,900 | 11,600 | 14,500 | 18,000 | 30,000 | 70,000 | 115,000 | 130,000 | 66,000 | 2,000 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Admitted | 3,483 | 6,500 | 8,897 | 11,572 | 14,503 | 17,440 | 22,477 | 13,226 | **15,104** | **18,622** | 13,670 | 2,006 |
| p50, ms | 5 | 6 | 7 | 9 | 13 | 23 | 104 | 150 | 150 | 143 | 149 | 7 |

The two highest steps admit 67% and 83% of the peak (target 90%).

## Overload

`048c5da5`, except for `dead_region_large`, which is of `24f63f10`.

| Run | Steal, % | Result |
|---|---|---|
| `half_full` with `shard_count = 5` | 1.7 | Healthy for 80 s, and 25,668 play at 85 s. Then playback **collapses**: 12,184 at 90 s, 2,365 at 95 s and 215 at the end, 100 s. **25,519** stalls; 25,546 violations |
| A backlog: 16,000 plays in 1 s beside 2,000 a second, each stopped after 6 s; TLS, 20 ms access round trip | 0.32 | All are answered, 44 are refused, no violation. The startup p50 reaches 5.0 s, and is normal (0.11 s) **13 s** after the backlog (target 5) |
| The same with the load generator of 0.3.0 | 0.29 | **35,343** plays get no reply, and 769 are refused; no violation. Admissions resume 7 s after the backlog. **39 s after it, a fifth of the plays still get no reply**, and the startup p99 is 3.2 s, against 0.45 s before (target: normal in 10 s) |
| `dead_region` | 0.01 | Every play of the healthy region plays. Its wait p99 is 17 ms before, **530 ms** during the outage, 1,250 ms in its first 5 s, and 19 ms after it (target: 50 ms more) |
| `dead_region_large` | 3.5 | Likewise: 25 ms, **3,456 ms**, 3,835 ms and 142 ms |

In the five-shard run, the startup p50 rises from 123 to 173 ms in the 15 s before [the collapse](reconnection-storms.md#the-collapse-on-32-cores), but only one play is refused with `no_cpu_time`. Admission therefore does not close in time.
The run ends 15 s after the first stall, so it does not show whether the clients' backoff ends the storm later.

The dead region's own viewers stall until its relays return, which counts as 6,457 and 42,871 violations. Earlier runs, without capacity measurement, had 26 and 39 ms over the run, and 233 and 550 ms in the first 5 s.

Capacity measurement makes that difference. The first 40 s of `dead_region` ran once with each setting, side by side on 16 cores each, of which 13 were idle. The wait lies between the connection and the decision;
presumably those plays wait for a proof, but that is not traced.

| The healthy region's wait p99, ms | Before | The outage's first 5 s | Its next 10 s |
|---|---|---|---|
| Default | 13 | 610 | 323 |
| `measure_capacity = false` | 13 | 135 | 38 |

## Other runs

| Run | Commit; steal, % | Result |
|---|---|---|
| `hd_relay_cpu` | `048c5da5`; 0.01 | All 3,300 are admitted, and at least 3,258 are at the top rendition; no violation. The relay takes **3.64** cores (target 3), of which its workers take 3.59. The origins take 2.64. The decision p99 is 8.7 s |
| `startup` | `24f63f10`; 0.12 | No violation. p50; p99 in ms: startup **203; 387** (target 150; 300), seek 100; 286 (120; 300), decision 99; **166** (125). At the median, connecting takes 45 ms and the decision 52 ms |
| `half_of_relays_fail`, 65 s | `a9c3c534`; 5 | The longest failover takes 2.3 s, and no limit changes. **Four** viewers stall, from 1.5 s after the kill |

`half_full` was not repeated.
