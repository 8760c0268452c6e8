# The backlog of a deep drop

**Problem.** [Two constants](deep-drop.md#no-stalls) prevented stalls after an 80% drop of the only origin: 22% of the
link stayed free for 5 s, and every stream with under 1.5 s buffered was suspended. Together they suspended 34 to 72 of
about 345 streams under `profile`, where the floors required 0 to 30, and 23 to 49 under `peak`, where they
required none.

Figures are for `drop_matrix origin1_deep_drop` at `byte_scale` 1/16, until 11 s after the drop. They are simulated
unless they say `bench`, which ran 12 cases at a time on a shared machine.

## Why streams stalled

Without both constants, the streams that stalled had nearly all started just before the drop. Their reads have the
earliest deadlines, so they should have been served first. Traces showed two reasons why they were not:

- A switch cancelled a pending read that extended past its keyframe. The bytes before the keyframe were already on
  the link, and the stream queued for them again.
- An origin kept up to 256 KiB of output for each relay, in no order. Four of those take 0.7 s at the new rate.

| Without both constants; 24 simulated or 12 real runs | Runs that stall | Stalls |
|---|---|---|
| Before | 14 | 108 |
| Keep such a read | 12 | 77 |
| And 16 KiB of output, with [a socket of realistic size](relaxed-tests.md#the-simulated-origins-socket) | 0 | 0 |
| `bench`: keep such a read | 6 | 30 |
| `bench`: and 16 KiB of output | 2 | 4 |

The output is now limited to 2 ms of the link's rate, between 16 and 256 KiB. The first version then served the
other connections' later reads, and a unit test showed one overtaking reads that were due 9 s sooner. The origin now
writes the output first, and skips a connection only if its socket is full.

## The condition

Every new schedule starts from the bytes that the stream really has, and their sum fits the limit. So the ledger is
already a feasibility check, except that the link first has to transmit its queue. Let that take `d`.

- `SelectLateStreams` compares the bytes that the schedules supply, `d` late, with the bytes that the keyframe tables
  say are due. At the first deadline that fails, it selects the streams with the largest deficits. In the runs that we
  traced, only the very first deadline failed, which means under `d` + 0.3 s of buffered video.
- `d` / 5 s of the link stays free for 5 s. The fluid check alone is optimistic: a stream has one pending read, and a
  relay knows only a lower bound of its guard time.

We first estimated `d` as the streams' median lag behind their schedules, which needs no new report. With a detection
of 0.6 s and no free capacity, 5 of 24 `bench` runs stalled, one of them 76 times after a limit that was 5% too high.
Then the detection became twice as fast. Relays read ahead by about as much, so the lag no longer showed the queue.
Scaling it by the depth of the drop changed nothing. Nodes now report the queue.

| 90% drop, 24 runs | Runs that stall | Stalls |
|---|---|---|
| The two constants, the slower detection and the larger socket | 16 | 170 |
| `d` from the lag | 16 | 36 |
| The same, scaled by the depth | 17 | 37 |
| `d` from the node's report (kept) | 3 | 3 |

| Free capacity, and margin; means of 18 other seeds | 80% `profile` | 80% `peak` | 90% `profile` | Stalls in 36 runs at 90% |
|---|---|---|---|---|
| The floors require | 10.3 | 0 | 165.7 | |
| `d` / 5 s, 0.3 s (kept) | 16.1 | 1.2 | 167.5 | 10 |
| `d` / 5 s, 0.15 s | 15.7 | 0.7 | 168.2 | 15 |
| `d` / 10 s, 0.3 s | 11.5 | 0.8 | 161.8 | 19 |
| None, 0.3 s | 8.1 | 0.8 | 160.1 | 32 |
| None, 0.15 s | 7.9 | 0.2 | 159.8 | 60 |

We chose fewer stalls over the count again. With the final pacing, the kept row has one stall.

## Fitting the first seconds

Under `profile`, the lowest renditions alone take 86 to 100% of the reduced link, and the frames before the switches
come on top. Sums of 12 seeds without both constants, where the floors require 100:

| Change | Suspended | Kept |
|---|---|---|
| None | 210 | |
| Only schedules with 8 s of buffer, not also 17 s | 216 | Partly, for planning time; see below |
| Only 17 s; also 4 s | 409; 192 | No |
| Nine deferral durations instead of four | 206 | No |
| A residual floor of 3% instead of 12.5% | 208 | No |
| Suspend for half of the excess, choose the deferrals again, then suspend the rest | 195 | Yes |
| The same three times | 171 | No: planning time |
| 1 s of guard time for all, not half of what is buffered | 156 | No: relays could not tell which streams can wait |

Dropping the 17 s schedules was a mistake that only another workload showed. With 0.9 Mb/s titles, 8 s of the lowest
rendition is a much smaller buffer. One such schedule restores nearly all of the gain:

| 10 to 2 Gb/s at `byte_scale` 1, seed 1 | `profile`, about 8,200 streams | `peak` |
|---|---|---|
| The floors require | 183 | 0 |
| The two constants | 1,888 | 324 |
| Four schedules with 8 s | 1,311 | 402 |
| And four with 17 s | 849 | 7 |
| And only one with 17 s (kept) | 853 | 22 |

## In real time

| `bench` | Runs | Suspended | Still after 10 s | The floors require | Stalls |
|---|---|---|---|---|---|
| 80%, `profile` | 9 | 15-43 | 8-35 | 0-41 | 0 |
| 80%, `peak` | 9 | 0-7 | 0-3 | 0-5 | 0 |
| 90%, `profile` | 9 | 148-184 | 147-181 | 151-191 | 0 |
| 90%, `peak` | 9 | 111-158 | 107-157 | 116-159 | 1 |
| 10 to 2 Gb/s at `byte_scale` 1, alone, `profile` | 1 | 1,179 | 1,077 | 178 | 0 |
| The same, `peak` | 1 | 235 | 146 | 0 | 0 |

The first four rows lack the 17 s schedule, and have an earlier version of the faster detection. The stall followed a
limit that was 2% too high. **Where the floors only just fit, the count still exceeds theirs.** A floor assumes a full
buffer of the lowest rendition, and these streams hold a few seconds of the top one.

Sixteen more runs at once, with seeds 41, 42, 7711 and 8311 and the final detection:

| `bench` | Suspended | Still after 10 s | The floors require | Stalls |
|---|---|---|---|---|
| 80%, `profile` | 26, 10, 13, 9 | 19, 6, 10, 4 | 16, 9, 17, 10 | 0 |
| 80%, `peak` | 6, 0, 0, 0 | 2, 0, 0, 0 | 0 | 0 |
| 90%, `profile` | 173, 157, 176, 159 | 171, 152, 174, 157 | 178, 157, 178, 165 | 3, 0, 0, 0 |
| 90%, `peak` | 155, 121, 133, 128 | 153, 119, 130, 127 | 157, 121, 134, 133 | 1, 0, 0, 0 |

Those stalls were all at the last frame before a switch, and the next bytes came about 0.1 s late. We guessed that the
relay overestimates the guard time there, and limited read deadlines to the switch's decode time. In the simulation of a
95% drop, that changed 112 violations to 107, so we did not keep it.

## Two waits for the queue

A log of the reads of five stalled streams showed a different cause. A stream has one pending read. That read waited
1.2 to 2.2 s behind the link's queue, and only then could the stream request its next bytes, which took another 0.4 to
0.5 s. The stalls were at a switch because a read ends there. The fluid check had allowed for one wait.

| Each change alone; 48 runs at each depth | Stalls at 90% | Stalls at 95% |
|---|---|---|
| None | 3 | 112 |
| A short read is due 0.4 s sooner; 0.8 s sooner | 4; 3 | 91; 115 |
| A pending read is repeated when its deadline moves by 0.15 s, not 0.5 s | 6 | 111 |
| Schedules keep `d` + 0.75 s of guard time | 2 | 60 |
| Schedules keep three quarters of what is buffered, not half | 4 | 66 |
| A margin of 0.6 s, not 0.3 s | 1 | 81 |
| The check assumes 1.5 `d` | 1 | 47 |
| The check assumes 2 `d` | 0 | 12 |

The last change also suspended fewer streams at 90%: where the floors force suspensions, the margin only decides
which streams those are. It costs suspensions only where the floors fit.

| 96 other runs at each depth | Stalls at 90% | Stalls at 95% | Suspended at 80%: `profile`, `peak` |
|---|---|---|---|
| `d` | 9 | 194 | 729, 29 |
| 2 `d` | 1 | 5 | 728, 48 |
| 2.5 `d` | 0 | 0 | 732, 166 |
| 2 `d`, or 3 `d` with any excess | 0 | 0 | 796, 147 |
| 2 `d`, or 3 `d` with an excess of 20% (kept) | 0 | 0 | 728, 48 |

Another 48 runs each at 85, 90 and 95% had no stall. At 97%, 48 runs had 906 violations while `d` was limited to 1.5 s, and
35 with a limit of 4 s for an egress link. At 99% they have 167. The simulated sockets then hold over 6 s of the link.

The stalls at 99% were not those of streams that had kept playing. In all four traces, a suspended stream resumed after 5 s behind a queue of
7 to 8 s. The link now stays closed for the reported queue (`cc6467b`). Under `profile`, on `ideal` and `rural`, 5 of 16 runs had a stall before and
none after. Under `peak` 1 of 16 still had one, of 0.3 s: a viewer resumed with 1.1 s of video, and its first read took 0.5 s.

## On `rural`

With `bench`, one run each, the 80% drop had 3 stalls and the 90% drop 7.

| Trace | Change |
|---|---|
| The relay estimated 2.1 s of guard time before a switch, where the client had 0.5 s. The origin answered at that deadline | Plans state the decode times until a switch or a deferral has ended |
| With those only up to the switch, the other streams' cautious estimates came first, and a read waited 2.9 s | They cover the deferral too |
| A deferral began behind the sent offset, so nothing was due for 1.9 s and the client timed out | Such a stream gets keepalive bytes |
| A longer startup reached the client 50 ms after it had begun to play | It needs time for a retransmission |

Of the next 10 runs, 6 had no stall, and the others 1, 5, 47 and 128. In the last two, many buffers ran empty together about 5 s after the drop.
We then logged the origin's link from 2 to 10 s after the drop, in three runs at each depth:

| Variant | Padding, of the limit | Least buffered video, ms | Stalls |
|---|---|---|---|
| Unchanged | 7 to 10% | 148 to 384 | 0 |
| No backoff of the pacer | 4 to 7% | 163 to 454 without stalls | 75 and 42 in two runs |
| 7% more of the link left free for 5 s | 6 to 12% | 369 to 506 without stalls | 91 in a run that lost 56% of its CPU time |

Media got about 92% of the limit, because probes filled what the pacer withheld. The free capacity suspended up to 13 more streams in the other runs,
and was not kept: [padding now yields to waiting media](capacity-probes.md).
