# Faster detection, two-way drops, and the queue that padding leaves

**Problem.** On 50 machines, a relay lost 38% in both directions, and its egress was detected after 1.38 s.
An 80% drop took 0.5 to 0.8 s to detect, and the backlog of that time forced suspensions. We also suspected
that probes make media lose packets.

Runs are `bench` with every sample logged, 4 to 14 at a time on a shared machine. Each drops 5 to 8 full
links of one kind at `byte_scale` 1/16, unless stated. Times end when the node changes its limit.

## Deep drops

| Part of an 80% drop | Before | After |
|---|---|---|
| Until a probe starts | Up to 0.25 s | Usually 0.05 to 0.15 s |
| Until the limit changes: mean; worst of 21 | 0.59; 0.76 s | 0.32; 0.47 s |
| From there to the log | 0.01 to 0.07 s | 0.02 to 0.04 s |
| From there until the plans fit, with all links dropped | 0.07 to 0.13 s | 0.06 to 0.20 s |

| Change, 21 links each | 80%: mean; errors | 40%: mean; errors |
|---|---|---|
| None | 0.59 s; -5.9 to +2.2% | 0.48 s; -2.8 to +0.9% |
| A backlog starts the probe, the window shrinks with the depth, one standard error is subtracted | 0.57 s; -6.8 to -0.1% | 0.49 s; -3.2 to +1.4% |
| And smaller offload packets in the testbed | 0.35 s; -4.0 to 0.0% | 0.44 s; -2.5 to -0.1% |
| And the other changes of this entry | 0.32 s; -2.9 to +0.8% | 0.38 s; -1.2 to -0.1% |

**Either of the first two steps needs the other.** The old probe could not end before 0.3 s. The new one still
ran for its full 0.5 s, because the shaper released 64 KiB at once, which is 73 ms at 7 Mb/s. A real link of
that rate delivers single segments, so the testbed now limits packets to 2 ms of its slowest link. That costs
its relays 11 to 15% more CPU time. [We had rejected this](slow-links.md) as hiding the steps; the unit tests
keep them, and the probe then takes as long as it needs.

A replay of 21 probes chose the accepted standard error. With 0.8, 1.2, 1.6 and 2%, the mean time was 0.33,
0.28, 0.25 and 0.23 s, and the highest error 0.0, +2.1, +3.2 and +3.4%. In real runs, 1.3% gave -7.8 to +3.0%,
so it is 1%. With one origin, 1 of 28 runs was still 3.1% high, and 1 of 36 with an earlier version 4.6%,
which no later probe corrected. A deep drop therefore subtracts 1.6 standard errors. The errors of 28 further runs
were -5.0 to -0.5%.

One egress took 1.76 s. Its full queue stalled all padding, and too few media connections counted as
backlogged. Stalled padding now counts as saturation while late media still arrives.

## Both directions at once

The kernel had no `netem`, so a temporary program delayed packets through TUN devices: 20 ms and 0.1% loss
between relays and the other nodes. Nothing bypassed the shapers. Four of five relays dropped from 130 to
80 Mb/s in both directions, at `byte_scale` 1.

Acknowledgements wait in the ingress queue, so the egress seemed to carry between 0 and 330 Mb/s from one
sample to the next. Such a result is uncertain and needed a second probe of 0.5 s, the higher of the two was
taken, and a burst of acknowledgements could pass either. That fits the 50 machines, whose estimate was 10% high.

| Egress links | Over 1 s | Worst | False drops beforehand | Over 3% high | Median error |
|---|---|---|---|---|---|
| Before (28) | 5 | 1.54 s | 0 | 6 | -3% |
| One longer probe in place of two (28; reverted) | 2 | 1.24 s | 2 | 4 | -9% |
| The same with 600 ms of backlog, and a larger margin (28; reverted) | 2 | 1.48 s | 3 | 1 | -22% |
| Two probes, unless the opposite direction has dropped; that margin (32; kept) | 1 | 1.10 s | 0 | 4 | -14% |

The checker found a late detection in 2 of 7 runs before, and in 0 of 8 after, with 0.98 s at worst.
**The estimate remains poor there: -53 to +13%,** where it was -23 to +18%. Each direction's queue also keeps
the other from filling, so a part of the probe measures an idle link. One-way delays would tell the two
apart, but need timestamps in the probe protocol, and were [added later](uneven-acknowledgements.md).

These had no clear effect in 2 to 4 runs each, and were reverted: restarting BBR on padding connections, and
subtracting queued media from the first order. Adding the jitter of the deliveries to the padding gave 5 false
drops on 32 links.

The unit test delays acknowledgements by up to 50 ms, with periods of up to 400 ms. With 500 ms, an earlier
version read up to 11% high: a delay that falls steadily for a whole window looks like a precise, higher rate.

## Padding and media

Full links lost packets without any drop. The pacer ran at the link's whole rate and did not count padding, so
a queue that a probe had filled stayed full while media was due. Pacing now follows a model of that queue. The
model also replaces the fixed time at 65% after a drop, which had left a queue of 1.5 s in one simulation.

| Losses in the first 10 s, for each link | Before | After |
|---|---|---|
| 37 Mb/s ingress, offload packets of the same size | About 10 | About 3 |
| 130 Mb/s ingress with a 20 ms round trip, segments | About 2,100 | About 1,200 |

Charging padding to the pacer when it is ordered, or reducing it by the queued media, changed little. The
remaining losses that we traced came when a burst of media met the padding. On the distant link, limiting a
transfer to 10 ms instead of 40 removed another 40% in two runs.

## High estimates

In 136 earlier matrix runs with a drop, two errors exceeded 3%, both after 80% drops; their sign was not
recorded. The worst of 44 on a relay's egress was 2.1%. We forced about 3% on 12 relays, by lowering each shaper
again after the detection. Three runs had 2 stalls before and none after, with other changes in between. That
is too few to call it fixed, and one run of each version was overcommitted for over 1 s.
