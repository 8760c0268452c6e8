# Probes that passed on a dropped egress

**Problem.** On `rural`, `egress10_two_drops` was once detected after 1.97 s. We took that for a rare case. A matrix case
drops one link, so we dropped four to six in each run, 0.6 s apart, and logged every sample. Most 20% drops of a relay's egress
took over 1 s.

Runs are `bench` on `rural`, one at a time on 8-core virtual machines. One-way drops of 20% and then 40% are of 37 to 44 Mb/s
links at `byte_scale` 1/16. Two-way drops of 38% and one-way drops of 85% are of 130 Mb/s links at `byte_scale` 1. Times end when
the node changes its limit.

## Causes

- **Two round trips.** A relay's padding is acknowledged after 20 ms, and its media after 80 ms. For 60 ms a probe counted padding
  without missing the media that it had displaced, and it needed only 40 ms to pass. Healthy 124 Mb/s links passed at up to 233.
- **Noise.** Acknowledgements arrive in jumps of about 50 KB, a quarter of such a window at 36 Mb/s.
- **Two probes** for any noisy drop took up to 1 s by themselves, and the second could pass by chance.
- **A queue of the opposite direction** limits TCP like a bottleneck, and inflates the rate while it drains.
- **Padding displaced reserved media.** A probe expected media at its past rate, which earlier padding had lowered. The backlog
  that padding caused also held the pacer at 90%. Streams stalled from about 5 s after a drop.

## Changes

Each row includes those above it. The changes of one row were measured only together.

| Change | Result |
|---|---|
| None | Over 1 s: 12 of 15 relay egress links (worst 1.9 s), 5 of 12 origins, and 2 of 12 egress links in two-way drops. 6 of 12 deep drops lowered the opposite limit |
| Padding counts when its contemporary media does; a pass needs 1 MiB; one long probe replaces two; one-way delays replace the rules about opposite drops | Over 1 s: 0 of 15, 0 of 12 and 1 of 12. **But about two false drops in each run** with both directions full |
| With a reverse queue, saturation needs a forward queue of 25 ms instead of 5 ms, and a small drop needs a second probe | No false drop of an egress in 21 such runs, and 5 of an ingress |
| An ingress keeps its short window; a draining reverse queue lengthens a window; late saturation prolongs a probe | No false drop of a relay's link in 12 such runs, so 0 of 12 deep drops lowered the opposite limit. **But 21 to 50 stalls** in each of three runs that dropped four origins, where there had been 0 to 4 |
| Media that waits for the pacer replaces padding; an origin aligns with the round trip of the peers that get its padding | No stall in those three runs. Padding took 11 to 24% of a dropped origin, down from 24 to 29% (15 to 22% before all changes) |
| Padding does not trigger the 90% backoff; a recovery probe that gains nothing beside waiting media has failed | 9 to 14%. Those 24 drops took at most 0.7 s |

The false passes had hidden the other faults. With both directions full, acknowledgements take about 3% of each link, which is
the whole slack, so an accurate probe often does not pass there.

Of 53 node-link cases of the drop matrix on `rural` (`dc74edb`, seed 7, `profile`), one then had a violation: a stall before the
drop, in a run whose load processes were 1.3 s late. Without another failure, detection took at most 0.84 s and clearing 0.92 s.
On `regional` those times were 0.78 and 0.95 s, and 7 of the 53 had stalls, up to 923. Their load processes were 0.8 to 2.5 s late,
so we suspect the machines, but did not repeat the runs.

## Estimates that a draining reverse queue inflated

Four of six 130 Mb/s relays lost 38% in both directions, at `byte_scale` 1, three runs each on `rural` and `regional`. Two ran at a time on 6 cores each
of a busy machine, and the delay lines were up to 80 ms late. Every stall was on a relay whose egress limit was above the usable 74.2 Mb/s.

We fitted the logged samples again with each dated back by the reverse delay. Over 400 ms, 21 of the 24 corrected fits were within 67 to 75 Mb/s, and the others
higher; the plain fits spanned 61 to 87. Where acknowledgements bypass the queue, the correction is wrong by up to 25%, but the standard error shows
that: the corrected fit was the worse one in 8 of 8 such drops, and the better one in 21 of the 24. So it applies only if it is better, and only lowers a drop's estimate.

| Variant | Egress limits above 74.2 Mb/s | Runs with stalls | Runs that missed P3 |
|---|---|---|---|
| Unchanged | 8 of 24 | 4 of 6 | 2 of 6 |
| The corrected fit (chosen) | 2 of 24 | 2 of 6 | 1 of 6 |
| And the pacer also drains the measured queue for 12 s after a drop | 3 of 24 | 3 of 6, two only before the drop | 4 of 6 |

The last row ran with other seeds while the machine was busier. It shortened the ingress queue from 33 to 25 ms and delivered 5% less media.

The late detections that we traced were of an ingress. The egress queue kept it from filling for half of its first probe, which then lowered only `measured`.
Slow clearing, up to 2.4 s, was a small excess that the leader removed one or two streams at a time.

## Options that we did not take

- **Interface counters** are exact in the testbed, whose egress shaper is on the host. They miss a bottleneck at the next switch.

## What remains

- **Padding on slow, full egress links rose** from 13-20% to 19-25% of the link. The window is in bytes, so it is 40 ms from
  200 Mb/s on, but the alignment adds 60 ms on `rural` at any rate. We did not measure fast links.
- Two-way drops give egress estimates of -26 to +11%, and 5 of 6 runs had 1 to 3 stalls. In one, the ingress was found after 1.0 s,
  because the egress queue kept it from filling.
- After an 85% drop at `byte_scale` 1, the shaper's queue holds 0.3 s and overflows. Clearing took over 2 s in 3 of 6 runs. We
  infer that control messages were lost.
- Stopping the delay lines 14 times for 130 ms changed no limit and stalled nobody, before or after these changes, in one run each.
  So [that false drop](delay-line.md) needs more than one pause. Runs whose delay lines were 60 to 150 ms late for lack of CPU time
  still had false drops. A lasting increase of the delay was not tested.
- The four simulation seeds with a late drop of a node's link were all origins without CPU time. Their probes lower only
  `measured`, and late delivery takes about 2 s.
