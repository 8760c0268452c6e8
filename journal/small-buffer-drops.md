# The quality that a drop removes from small clients

**Problem.** With 512 KiB clients under `profile`, a 40% drop removed up to 2.3 times the proportional share of quality,
against a target of 1.1. [We had concluded](deep-drop.md#small-buffers) that the floors force a ratio of about 1.3.

Figures are `max_quality_removal_ratio` of `drop_matrix --simulate origin1_drop_512k_profile`, at `byte_scale` 1/16.

## The least removal

At the detection, we wrote out the load of each stream for each rendition and each relay buffer of up to 16 MiB. A linear
program then found the least video to remove, with fractional choices, so that the link fits at every second to sixth slot.
Deferrals are not among its options, so the rows without the first 16 s are the lower bounds.

| Seed | 2 | 3 | 4 | 6 | 7 | 10 | 12 |
|---|---|---|---|---|---|---|---|
| The planner before | 1.21 | 1.17 | 1.23 | 2.29 | 1.18 | 1.48 | 1.37 |
| Least with downgrades alone, from 16 s on | 1.14 | 1.03 | 1.02 | 1.32 | 1.03 | 1.42 | 1.21 |
| Least with relay buffers too, from 16 s on | 0.92 | 0.68 | 0.75 | 0.74 | 0.76 | 0.69 | 0.83 |
| The same at all times | 0.97 | 0.93 | 1.11 | 0.90 | 0.92 | 0.78 | 0.93 |
| The planner now | 1.09 | 0.91 | 0.99 | 1.40 | 0.95 | 1.08 | 1.12 |

These are the seeds of 1 to 12 that missed the target. In four of them no choice of downgrades could meet it, but our conclusion was
wrong: relay buffers can. Such a stream is often below its floor, and can prefetch with that unused rate.

The first step of a renegotiation should have done that, but it changed about 2% of the streams. It required spare for
a relay's failover on the overcommitted link, which has none with or without the change. It also tried only the largest
buffer, whose prefetch raises the load for minutes, and only for the present peak.

## Changes

| Change | Mean of seeds 1 to 12 | Runs above 1.1 | Kept |
|---|---|---|---|
| Before | 1.23 | 7 | |
| Rank downgrades by the load freed for the video removed | 1.25 | 7 | No |
| Instead, each batch removes its share of every slot's excess, not of the peak's | 1.23 | 7 | Yes: it is simpler |
| And rank by 32 peaks, not 8 | 1.17 | 6 | 16 peaks |
| And no failover spare on the overcommitted link | 1.10 | 6 | Yes |
| And try each larger buffer | 1.10 | 6 | Yes |
| And choose those streams by the load after 16 s | 1.00 | 3 | Yes |
| And those whose mean rate is up to 1.3 times their floor, not only below it | 1.00 | 3 | Yes: 1.40 at most, not 1.46 |
| And join the larger buffer's schedule later | 1.00 | 3 | No |
| Instead, let a prefetch raise the stream's present load by at most 20% | 0.97 | 2 | Yes |

On seeds 13 to 36, which chose only between 8, 16 and 32 peaks, 16 runs exceeded 1.1 before, up to 1.61. None does now.
The two seeds that remain have an excess of a few percent, and the greedy choice is still far from the optimum there.

The cost is more changes: a drop beside spare origins under `peak` changes about 100 streams instead of 40, once each.

## A relay's egress still misses the target

A relay buffer cannot smooth the last hop, so `egress3_drop_512k_profile` gained little. Its floors keep the link from
filling, and a 40% drop leaves an excess of only 5 to 9%. These are the seeds of 1 to 16 that miss:

| Seed | 7 | 9 | 10 | 12 | 13 | 14 | 15 |
|---|---|---|---|---|---|---|---|
| The planner before | 1.14 | 1.31 | 1.79 | 1.54 | 1.48 | 1.30 | 1.28 |
| The planner now | 1.26 | 1.12 | 1.71 | 1.46 | 1.47 | 1.27 | 1.22 |
| With ten times the rankings, 64 peaks and the load that a downgrade really frees (not kept) | 1.28 | 1.12 | 1.64 | 1.41 | 1.50 | 1.15 | 1.19 |
| Least with downgrades, after the moves and from 16 s on | 1.03 | 0.38 | 1.57 | 1.34 | 1.13 | 0.66 | 1.06 |

In three of them, no choice of renditions meets the target while streams keep their floors.

With `bench`, seeds 7711 and 8311 and nine runs at a time on a shared machine, the origin and ingress cases gave 0.71 to
1.14, with one of eight above 1.1. The egress cases gave 1.01 to 1.27, with three of four above it.

We did not release floors, because a 40% drop must leave every seek its floor. Nor did we refuse such clients or admit
fewer: that would remove more viewers at all times than the drop removes quality.

## Undoing downgrades

A downgrade for one peak often lowers earlier ones too. So a batch that has removed more than its share now tries to restore
each downgraded stream, the largest first, before it submits them. `egress3_drop_512k_profile`, the seeds of 1 to 32 that missed:

| Seed | 7 | 9 | 10 | 12 | 13 | 14 | 15 | 22 | 25 | 27 | 29 | 31 | 32 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 1.26 | 1.12 | 1.71 | 1.46 | 1.47 | 1.27 | 1.22 | 1.50 | 1.47 | 1.61 | 1.34 | 1.29 | 1.30 |
| With `DowngradeRollback` | 1.21 | 0.93 | 1.70 | 1.47 | 1.29 | 1.18 | 1.21 | 1.49 | 1.38 | 1.54 | 1.31 | 1.15 | 1.24 |

The mean falls from 1.39 to 1.32, and **12 of 32 seeds still miss the target**. We had expected more: few single downgrades are
redundant. We did not try exchanging one stream's downgrade for another's.
