# Clearing a drop with less harm

**Problem.** [The drop matrix](drop-matrix.md) met every target in 131 of 160 cases. 80% drops stalled
streams and suspended too many, small buffers lost up to 3.1 times the necessary quality, 7 of 100,000
seeds suspended a stream in a drop of at most 40%, and one batch of 7,000 changes blocked every decision.

Figures are simulated at `byte_scale` 1/16, seed 1, unless they say `bench`, which ran on 8-core virtual
machines, three runs at a time. Link measurement and placement changed between some of the runs.

## Why the first seconds are hard

After an 80% drop on the only origin, with every stream at its lowest rendition, the reserved load was:

| Second | 0 | 2 | 4 | 6 | 10 | 30 | 120 |
|---|---|---|---|---|---|---|---|
| Times the limit | 1.79 | 2.01 | 1.71 | 1.43 | 1.25 | 1.16 | 1.15 |

The floors summed to 1.06. The first seconds are the old rendition's frames up to each switch keyframe.
The later excess is that of streams whose buffers are not full, which a floor assumes.

## A deep drop is a partial failure

With three relays, a third of each link is backup capacity, and the renegotiator suspended streams rather
than use it. They then resumed there at the floor rate, after a startup of several seconds. It now moves
streams into their backups first, the least buffered first.

| `bench`, the ten 80% cases with other nodes | Suspended | Violations |
|---|---|---|
| Before | 243 | 89 |
| With the moves, and an early form of the deferral below | 0 | 4: two late detections and two stalls |

In the simulation, five of those cases then did not recover in 60 s. We infer that streams that had been
downgraded by a seek were on nodes without spare. With upgrades that may move a stream, all recovered.

## Suspensions with one origin

| Change | Suspended of 344 (`profile`), of 300 (`peak`) | Kept |
|---|---|---|
| Before; the floors require 14 and 0 | 116, 53 | |
| Rank again as the peak moves, and defer | 115, 42 | Yes |
| And release 80% of each floor | 87, 25 | No: a seek could then be refused |
| Instead, defer for 8 s and not 3 s | 105, 41 | Yes |
| And switch at the very next keyframe, at the risk of a rejected plan | 87, 33 | Yes |
| And keep 0.5 s of guard time, not 1 s | 78, 29 | Not after a deep drop; see below |

We had expected the floors to be the obstacle. But without them the peak fell only from 2.03 to 1.83.

Seed 1 then had no stall, but other seeds did. Half a second at five times the capacity leaves a backlog
of 2 s that the ledger does not know. Reconnections took the rate that looked free, and stalled.

| 48 runs of that case | Stalls | Suspended |
|---|---|---|
| As above | 27 | 2,991 |
| No added load for 1.5 s, and no resume of a playing client with under 0.5 s buffered | 14 | 2,991 |
| And 1 s of guard time again | 4 | 3,348 |
| And 2 s for the backlog, also in the choice of streams to suspend | 0 | 3,342 |

Those are the seeds that we diagnosed, so the last row is optimistic.

A unit test has a shortfall of 25%. Means of 40 runs:

| Streams are chosen by | Suspended after 20 s | After 60 s | Runs above 30% |
|---|---|---|---|
| Their rate at the peak | 33.0% | 30.2% | 18 |
| That, plus 8 times their excess at 60 s | 34.6% | 29.0% | 2 |
| The peaks after 16 s first | 32.3% | 29.9% | 12 |
| The peaks after 48 s first (kept) | 34.5% | 29.2% | 3 |

Looking that far ahead suspended about 8% more streams at first in the `profile` case, and the weighted
sum 17% more.

## Deferral

Renditions were lowered until the *first* seconds fitted, which left part of the link unused afterwards.
A taut string has the least peak of its own, but the link needs the least rate *now*. So a join can now
cap its first 8 s at the floor, or at the least rate that keeps 1 s of guard time. Renditions follow from
the load after 16 s.

| Quality removal ratio, one origin | 1 MiB `profile` | 512 KiB `profile` | 512 KiB `peak` |
|---|---|---|---|
| Before | 1.26 | 2.53 | 1.42 |
| Renditions from the load after 4 s; defer for 3 s | 1.22 | 2.45 | 1.28 |
| After 16 s; defer for 8 s | 1.16 | 2.27 | 1.11 |
| And no origin lead while deferring (kept for `profile`) | 1.02 | 2.14 | 1.43 |
| And rank streams by the 8 highest peaks, not by one | 0.90 | 1.33 | 1.11 |
| By 32 peaks (reverted) | 0.92 | 1.63 | 1.12 |

Keeping the lead and only postponing its growth gave 1.20 with 1 MiB. Letting more relay buffer cost a
stream its backup took one case with three origins from 1.36 to 0.66; we kept the backup. Under
`peak`, giving up the lead in the lowest rendition alone raised three 512 KiB runs by 0.02 to 0.09.

Guard time protects against the next fault, so downgrades still come first up to a ratio of 0.9.

**512 KiB clients still reach 1.1 to 1.5 in about a third of the runs**, and once 1.7 in an earlier
version. Their floors take 90% of the reduced link, and a downgrade frees nothing below a floor. In the run
with 1.33, the peak was 27 Mb/s too high and the downgrades removed 27 Mb/s of video. The ratio assumes
that all reservations shrink with the video, so it would have allowed 21. Under `peak`, a unit test with
1 MiB clients and little relay buffer reaches 1.19, as a stream cannot defer below its curve rate.

## Small links and young streams

The seeds that suspended a stream had one cause in the three that we traced: most streams of a link had
just started or sought, and their first keyframe interval did not fit. Each time, the suspended stream
resumed on another relay about 20 ms later; a move now precedes any suspension. In the late renegotiation, small
gains could restart the timer for suspensions, which now runs from the detection.

| 600 runs of 25 streams that seek every 6 s, 40% drop | Runs that suspend |
|---|---|
| Deferral, 1 s of guard time | About 33 |
| 0.5 s of guard time as the last step | About 13 |
| And a longer startup for viewers who do not play yet | 0; two runs stall one stream |

The last row also applies those steps in the first round. Until then, each round of 100 ms had given the
same streams another plan for a gain of 1%. A stream is now left alone until the final round.

## Batches

| `bench`, 10 to 6 Gb/s; the 89 decisions in 1.8 s from the drop | Median | p90 | Slowest | Detection to cleared |
|---|---|---|---|---|
| One batch (`profile`, `peak`) | 81, 73 ms | 308, 291 ms | 395, 373 ms | 0.77, 0.63 s |
| Batches of 512 | 6, 6 ms | 43, 32 ms | 67, 50 ms | 0.48, 0.43 s |

That is one run each. We had expected batches to clear the link later; presumably it is sooner because
planning, the relays' confirmation and the log now overlap. The p99 of those whole runs is still 36 to
39 ms, but about 20 of their 400 to 800 decisions over 25 ms fall in the renegotiation. The others fall in
the ramp to 10 Gb/s on 8 cores.

## Switches and upgrades

A switch had to reach the new stored schedule 0.75 s before its keyframe. At the last keyframe that is the
end of the title, so those frames had less guard time than the relay's write interval. They now have 4 s.

Two stalls on [separate machines](separate-machines.md) came 25 s after an upgrade. We did not reproduce
them. In 400,000 random joins, 23 prefixes held only 0.19 to 0.25 of the buffer at some frame, where a relay
assumes 0.5, because the guard ramp limits its size only at its points. That is close to what a relay's
writes can lag. It is a possible cause, not a proven one, and is not fixed.

[The suspensions of a deep drop](deep-drop.md) continues this entry, and replaces its figures for one origin.
