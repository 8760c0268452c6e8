# What a matrix of drops found

**Problem.** The 10 to 6 Gb/s drop passed, but nothing measured the quality removed, the number of
suspensions or the recovery. `benchmarks/drop_matrix` does. Its first simulated run met every target in
82 of 98 cases, in 14 s. Figures are at `byte_scale` 1/16, and simulated unless they say `bench`, which
ran on a shared machine with a load average of 30 to 120.

[renegotiation.md](renegotiation.md) continues this entry, and replaces several of its mechanisms.

## The peak is the frames before the switch

After a 40% drop with 1 MiB clients, the load in the next seconds was 0.98, 1.00, 0.96, 0.80 and 0.68
of the limit, and 0.56 later. Streams had been sent to the lowest rendition to lower a peak that
consisted of their old rendition's frames. The renegotiator now estimates each stream's least rate
before its keyframe, starts with those that can free most, and first goes only as low as helps.

| Quality removal ratio, one origin, `profile`, seeds 1 and 3 | Before | After |
|---|---|---|
| 4 MiB | 1.03, 1.11 | 0.99, 1.08 |
| 1 MiB | 1.38, 1.97 | 1.36, 1.75 |

Small buffers still miss the target of 1.1. A higher minimum buffer might meet it, but would give such
clients a lower rendition all the time to avoid a deeper one for 15 s. We did not try it.

With 512 KiB clients, admission stopped at the floor limit. After the drop the floors were exactly the
limit, the load was 1.03, and 6 to 11 streams were suspended in each run. Floors now leave 10% free,
which admits 514 instead of 566 such viewers. Six runs then suspended nobody. Two of 24 later runs with
small buffers suspended one stream, both on an egress with ten relays. These changes were measured together.

## An 80% drop

`bench`, one origin, about 350 streams:

| Version | Stalls in each run | Overcommitment, s |
|---|---|---|
| Suspend after 0.7 s without progress | 5, 13 | 1.1, 1.2 |
| Suspend in the first batch | 4, 6, 15, 0, 0, 15 | 0.35 to 0.56 |
| And first those with under 1.5 s buffered | 0, 0, 0, 0; on traces 0, 1 | 0.40 to 0.59 |

The last step does not keep those streams playing. It tells their viewers, and gives their rate to
others. We infer that the backlog consists of the suspended streams' pending reads, which a relay cannot
cancel. With three origins or relays the first-batch rule did not apply, because the floors were under
80% of the limit. Small gains then postponed the suspensions for up to 2.9 s, and `bench` had up to 23
violations. The rule now applies to every drop that is well beyond `max_capacity_drop`.
Such runs then cleared in 0.5 and 0.7 s, but still had 27 and 18 violations. On an egress, the detection
took over 1.2 s, no stream was renegotiated, and quality had not recovered after 64 s. Both are open.

Far more streams are suspended than the floors require: 109 to 151 against 10 to 14. A floor is the rate
of a client whose buffer is full of the lowest rendition, and after a switch it is not. In a unit test
whose floors require about 18 of 70, 25 were still suspended after 20 s, and at most 21 after 120 s.

| Attempt | Suspended after 20 s |
|---|---|
| Resume at the floor rate first, not at twice that (reverted) | 26 |
| The same, with no limit on the startup delay (reverted) | 25 |
| Choose streams after the downgrades, not by their floors (kept) | 25, and 29 instead of 31 at first |
| Also weigh their next 40 s, four times (reverted) | 24, but 3 to 24% more at first in larger runs |

## Recovery

Several cases had not recovered after 64 s, for three reasons that were fixed together:

- The planner added 15 s to the node's hold-down of 4 or 20 s. It now waits only after a decrease.
- One low probe restarted the node's 20 s. One `bench` run took 42 s to raise its limit.
- Under `peak`, a client buffered up to 67 s of a low rendition. It now buffers 25 s.

Eight `bench` runs of a link that flaps every 3 s, on real traces, then had no stall and recovered in 8
to 35 s. Two that flap every 7 s recovered in 46 and 50 s.

## An estimate that was too high

One run on an 8-core machine detected a drop in 0.22 s, read 4.6% too much, and stayed overcommitted for
10 s. That is sooner than the 240 ms window, which must have begun before the drop. A window whose rate
falls by over 6% now continues. A unit test reproduces an overestimate past the slack without that rule.

## Decision latency

We had guessed that slow decisions in the full-size drop waited for probes. In a run with a p99 of 23 ms,
the slowest, up to 213 ms, arrived while the core thread planned the batch of 6,900 changes. Two runs on
8 cores had a p99 of 51 and 65 ms. Splitting the batch was not tried.

## Discarded runs

Five concurrent `bench` runs stalled en masse from the same moment, at a load average of 228. One was the
steady run, which had had no violation for 578 s. Two earlier runs had stalls that we also attribute to
the machine: one before any fault, and a relay kill with 1 MiB clients whose decisions took 686 ms. Eight
further relay kills with small buffers had no stall.

## Eight cases at a time

44 short cases ran on `regional` and `rural` with seed 7, eight at a time on 32 cores, alternately for `0710701` and `b2024b1`. Of the 88 runs, 35 and 24 had a violation.
In most of those that the output kept, stalls began before the drop, above all with ten relays. We infer that the machine lacked CPU time, so this compares the commits but does not
verify either. On `b2024b1`, `undeclared_one_path` was detected after 1.06 s and `declared_overlapping` after 1.53 s, one overcommitment lasted 2.98 s, and several shared-link cases
changed a stream three or four times. These need a run with a machine for each case.

## Runs for 0.3.0

Subsets of both matrices on `regional` and `rural` under `profile`, three to eight cases at a time on 32 otherwise idle cores. The drop runs include a few of a
scenario with one origin and two regions, three of them on `ideal`. Neither matrix ran whole on the final code.

| Build | Steal | Drop runs with a violation | Fault runs with one | Violations |
|---|---|---|---|---|
| `a2a3194` | 1.6% | 1 of 51 | 0 of 36 | Two stalls in `egress10_drop_1024k` |
| Padding yields to waiting media | 0.6% | 3 of 16 | 1 of 22 | Detections after 1.07 and 1.30 s; a stall 7 s after a drop; a stall before a fault |
| Three variants of that, with the drop at 11 s | 8 to 17% | 3 of 85 | Not run | Detections after 1.02, 1.04 and 3.16 s |
| Only proofs count, and scattered probes agree | 1.6% | 0 of 22 | 0 of 13 | |
| The same, and the final padding budget | 0.1% | 2 of 38 | 0 of 6 | Three and two stalls in the `two_shards` cases on `regional`, whose limits were 2% above and equal to the link's usable rate |

Undeclared uplinks also got false limits far above their demand in the `downlink` cases. None of these was traced further.

## The long cases for 0.4.0

On `5c2679c1`, the 27 cases of over a minute ran on `regional` under `profile`, five at a time on 32 cores with 1 to 5% of steal. None had a violation, and 22 met every target. `origin1_deep_drop` suspended 81 streams where 14 are allowed, and
`origin1_deep_drop_90` 176 where 165 are. Two estimates erred by 7.8 and 9.6%, and in one case the quality had not returned after 64 s. These were not traced. Alone, on a later build, `origin1_deep_drop` suspended 20 where 18 are allowed.
