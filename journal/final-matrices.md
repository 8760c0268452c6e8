# The matrices and the main job for 0.3.0

All runs were on an otherwise idle machine of 32 cores.

## The matrices

Commit `a35f4fe`, `byte_scale` 1/16, six cases at a time in random order, in six batches with a steal of at most 0.5% and 37 to 59% of the CPU time idle. They ran the whole fault matrix, and with seed 1 under
`profile` all 154 short drop runs and 28 of the 54 long ones. `steady` and `full_size` did not run. Of the 254 runs, 218 met every target.

| Network | Case | Violations; suspensions | The first |
|---|---|---|---|
| `regional` | `both_directions` | 1 | Detected after 1.197 s |
| `rural` | `ingress10_drop_512k` | 1 | Cleared after 2.024 s |
| `rural` | `ingress10_deep_drop` | 9 | A stall 5 s after the drop |
| `rural` | `controller_restart_old` | 1 | A stall 7 s after the fault |
| `regional` | `egress10_idle_drop` | 4; 444 | A stall 2 s after its burst |
| `regional` | `egress10_drop_1024k`, `egress10_takeover` | 956; 591, and 3; 1 | A stall before the fault, as in all rows below |
| `rural` | `egress10_drop`, `egress10_drop_1024k`, `egress10_two_drops`, `egress10_takeover` | 110; 62, 69; 144, 169; 0, and 281; 564 | |
| `regional` | `origin_fill_disk`, `origin_isolate`, `controller_restart_kept` | 36, 5 and 9 | |
| `regional` | `store_kill`, `store_fill_disk`, `store_restart_kept` | 9, 379 and 192 | |
| `rural` | `store_pause` | 2 | |

All but the first three ran again on `ddaae1a`, the drop cases at most two at a time and the fault cases four. None had a violation or a suspension. We infer that ramps which coincided had
[lacked CPU time](bugs/cpu-shortage.md), but the code had changed too, and the first runs' logs were not kept.

| Other missed target | `regional` | `rural` |
|---|---|---|
| Estimate error of 5.1 to 6.8% | `declared_two_shards`, `undeclared_two_shards`, `declared_downlink`, `egress10_two_drops` | `declared_drop`, `undeclared_drop`, `undeclared_two_shards`, `declared_two_sites`, `undeclared_two_sites` |
| 3 or 4 changes of a stream | `declared_two_shards`, `declared_drop`, `ingress10_two_drops` | `both_directions`, `undeclared_drop`, `declared_two_sites` |
| Quality removal ratio | `egress3_new_streams`: 1.17 | `egress3_drop_512k`: 1.36 |
| Downgrades | `spare_origins`: 1 | `spare_origins`: 2 |
| Suspensions beyond the floors | `origin1_deep_drop_90`: 176 in all | |
| Renegotiations without a drop | | `undeclared_burst`: 1 |

These long runs were left out:

- On both networks: `egress3_deep_drop`, `origin1_deep_drop`, `ingress3_flapping`, `undeclared_flapping`, and `slow_flapping` of `origin1`, `ingress3`, `egress3` and `egress10`.
- On `regional`: `declared_ramp`, `undeclared_burst`, `undeclared_recovery`, `egress3_flapping` and `ingress10_deep_drop`.
- On `rural`: `undeclared_ramp`, `declared_burst`, `egress10_deep_drop`, `origin3_deep_drop` and `ingress10_flapping`.

## The last runs

On `5a23a5c`, 70 of the 72 fault cases ran, at most four at a time, and all passed. On `b4e355e`, 32 ran, among them the other two, with no violation; `relay_without_outbound` on `rural` had one stall within its failover.

On `9480eef`, 186 of the drop matrix's 208 runs ran in that way, with a steal of at most 1.1% and 59 to 78% of the CPU time idle, and 154 met every target. Left out on both networks were `spare_origins`, `ample_origins`,
and `egress10`'s `drop`, `two_drops`, `new_streams`, `takeover`, `relay_kill` and its four cases with 512 and 1,024 KiB. A `quality_recovery_s` of 64 means that quality had not returned when the run ended.

| Network | Case | Missed figures |
|---|---|---|
| `regional` | `declared_ramp` | `unplayed_fraction` 0.153 |
| `rural` | `declared_ramp` | `unplayed_fraction` 0.154 |
| `regional` | `declared_burst` | `unplayed_fraction` 0.163 |
| `rural` | `declared_burst` | `unplayed_fraction` 0.16 |
| `regional` | `declared_flapping` | `schedule_change` 5 |
| `rural` | `undeclared_flapping` | `estimate_error` 0.058 |
| `regional` | `both_directions` | `estimate_error` 0.053 |
| `rural` | `declared_recovery` | `schedule_change` 5 |
| `rural` | `declared_two_sites` | `estimate_error` 0.061 |
| `regional` | `declared_two_shards` | `estimate_error` 0.091 |
| `rural` | `declared_two_shards` | `estimate_error` 0.085, `schedule_change` 3 |
| `regional` | `declared_overlapping` | `quality_removal_ratio` 1.53 |
| `regional` | `declared_one_path` | `estimate_error` 0.077 |
| `rural` | `undeclared_drop` | `estimate_error` 0.053, `schedule_change` 3 |
| `regional` | `undeclared_two_sites` | `schedule_change` 3 |
| `rural` | `undeclared_two_sites` | `estimate_error` 0.057 |
| `regional` | `undeclared_two_shards` | `estimate_error` 0.093, `schedule_change` 3, `quality_removal_ratio` 1.37 |
| `rural` | `undeclared_two_shards` | `schedule_change` 3 |
| `rural` | `undeclared_overlapping` | `estimate_error` 0.086 |
| `rural` | `undeclared_one_path` | `estimate_error` 0.064 |
| `rural` | `ingress10_slow_flapping` | `schedule_change` 5 |
| `regional` | `ingress10_deep_drop` | **P3:** detected after 1.038 s |
| `rural` | `ingress10_deep_drop` | **P3:** cleared after 2.099 s |
| `rural` | `origin1_deep_drop_90` | `suspended` 179>175, `quality_recovery_s` 64.0 |
| `rural` | `origin3_drop_1024k` | `quality_removal_ratio` 1.218 |
| `rural` | `ingress3_drop_512k` | `schedule_change` 3 |
| `rural` | `egress3_slow_flapping` | `quality_recovery_s` 64.0 |
| `rural` | `egress3_flapping` | `quality_recovery_s` 64.0 |
| `regional` | `egress3_drop_512k` | `estimate_error` 0.056, `quality_removal_ratio` 1.788 |
| `rural` | `egress3_kill_512k` | `failover_stall` 1 |
| `regional` | `egress3_drop_1024k` | `estimate_error` 0.058 |
| `rural` | `egress10_idle_drop` | **P1:** [21.62 Mb/s reserved on 21.52](bugs/high-estimate-overbooks-egress.md) |

## What the fixes cost

From `a190e7a` to `f086291`, [the main job](performance-before-0.4.0.md#the-main-job)'s median CPU time rose by 2%, from 990 s to 1,010 s, and the ranges overlap. The controllers use 12% more. That span includes start bursts, which explain the
shorter startups and seeks, and excludes the two later fixes of delayed locates.

| Mean cores | `a190e7a` | `f086291` |
|---|---|---|
| Controllers | 0.218/0.222/0.211 | 0.243/0.256/0.244 |
| Origins | 1.10/1.13/1.10 | 1.10/1.15/1.13 |
| Relays | 2.38/2.42/2.35 | 2.39/2.51/2.46 |

On `ddaae1a`, a full shared link on `regional` plays about 2 points less than on `6c641fa`: 85.8 to 86.2% if declared, against 88%, and 82.6 to 85.1% if not, against 85%. On `rural`, `declared_burst` misses its 85% with 84.4%.
There `declared_burst`, `declared_ramp` and `undeclared_burst` also logged 15, 2 and 10 changes for a drop, although no link dropped; none had a violation, and [later runs](bugs/probe-scatter-lowers-limit.md) show the likely causes. Those eight runs shared the machine.
