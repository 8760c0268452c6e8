# Stalls and false failovers after a capacity drop

**Problem.** With a 40% drop detected in 0.5 s and cleared in 0.7 s, five of six runs on a full origin link
still had 1 to 6 stalls. Those that we traced were in streams a few seconds old. Runs are `bench` on a
shared, overloaded machine, at `byte_scale` 1/16 unless stated.

## Stalls

1. The stalled streams were on schedule. A downgrade keeps 0.5 to 1 s of guard time until its keyframe,
   but the relay estimated 2 s or more from the stream's age, and wrote only every 480 ms. Plans now
   state their guard time. Together with shorter origin socket queues, this took three scenarios from
   3, 6 and 6 stalls to 1, 0 and 1.
2. A second downgrade spent a young stream's guard time down to 0.26 s. Now a stream with under 1 s keeps
   building it before the switch. The origin also gives no more replies to a full socket. The three
   scenarios then had no stall, and neither had six runs of 6,800 streams at `byte_scale` 1.

Each item's two changes were measured together. Shrinking the origin's batch for each connection was
dropped: a unit test showed that it turns deadline order into round robin.

## False failovers

Deadline order starves the best-buffered streams first, and after 1.2 s their clients report the relay.

| Change | 70% drop: failovers; stalls | 40% drop, 6,800 streams, scale 1: failovers |
|---|---|---|
| None | 307, 168; 15, 5 | 115, 63, 41 |
| Cap every deadline at the silence timeout (reverted) | 207; 119 | Not run |
| Count what was buffered under the earlier plan (reverted) | 458; 33 | 251, 267, 207 |

We had guessed that reads with old, late deadlines were starving, and both changes were meant
for that. They made things worse. What worked was in the controller: for 3 s after a drop on a stream's
path, a client that reports a responsive relay is sent back to it. The 70% drop then had no failover or
quarantine, and 8 and 11 stalls, all within 1.2 s of the drop. A client is now sent back only once, so
that a relay that has failed as well is still left within 3 s.

With that rule, three runs of the 40% drop had no failover, no stall and one schedule change at most
for any stream. Between 56 and 72 clients still reconnect to their relay.

## Late frames after a seek

An independent client saw late frames in 8 of 200 random runs, always after a seek, and simulation seed
12075057 had a stall. We had guessed that the rendition was chosen before the drop was detected. The
arrival times of the frames showed other causes.

| Seeds | Cause | Change |
|---|---|---|
| 770008, 770044, 770054, 780050 | The renegotiation stated a startup of up to 4.3 s, which the check ignored | [To the check](relaxed-tests.md) |
| 780010, 780028, 780040 | No frame for 0.8 to 1.4 s. A stream had one entry in the relay's read queue, so on a full ingress link the first read after a seek kept the deadline of bytes far ahead. A unit test reproduces this; that these runs hit it is inferred | A new deadline replaces the entry |
| 12075057, and probably 780017 | A stream that has just reconnected is urgent and reads little. When that ended, it kept its urgent entry and read up to 241 kB ahead. Read-ahead stopped only for a slow origin, although the backlog was at the relay's own pacer | The same, and that backlog stops read-ahead too |

The two relay changes were measured together. All these seeds then passed, and so did 15,000 new simulation
seeds with single faults. The start rule and the planner did not have to change.

## Stalls seconds after an egress drop

In `compare_hls` with seed 7731, two streams stalled 8 to 12 s after the drop, on a relay whose estimate was
1.8% high. We forced such an error on all 12 relays of a shorter scenario with more seeks, at `byte_scale` 1.
Probe samples showed backlogged media sockets for 10 s or more, while padding took 3 to 8% of the link. The same
young streams stalled repeatedly. We infer that they got only TCP's equal share.

| Pacing | Stalls per run, 2% high | 3% high |
|---|---|---|
| Unchanged | 2, 1, 0, 5 | 24, 14 |
| 88% after a backlog at a probe's first sample | | 20 |
| 85% after a backlog at the latest sample | | 8 |
| And no recovery probe during a backlog | 4 | 13 |
| And never over 97% | 3 | 12 |
| The same with 93%; with 90% | | 3; 0 |
| Only 90% for 3 s after a backlog, within 12 s of the drop (chosen) | 0, 0, 0, 0 | 7 |

A permanent 90% is less than may be reserved. The backoff is limited in time because slow access links
would look like a backlog. The cause of the stalls at 3% was [found later](startup-stalls.md).

## Stalls in a burst of plays

Four viewers stalled in one `idle_drop` run, three of them on a relay without a drop. The one load process
was saturated by the burst, and read media only about every 0.6 s. `bench` now starts a process for each
1,000 plays a second. In three runs the median decision fell from 651 ms to under 30, reconnections from
2,466 to 0, and nobody stalled. They ran on another machine than the failed run.

## Cache fills in a drop of their origin

One of 20 further random runs with many seeks (seed 792038) had six late playbacks, 3 to 6 s after a 40% drop
of the only origin. We traced every read of another failing run of that seed. The fills took 26 Mb/s before
the drop, and 26 to 34 Mb/s of the remaining 42 from 0.5 to 4 s after it. Viewers fell from about 30 Mb/s to
between 4 and 12, and their reads waited up to 3.4 s. A fill always had the deadline of a stream that has just
started, whether or not any stream was near its end. So viewers spent all of their guard time first.

A later deadline alone would delay the viewers of the fill, so we made three changes, measured together:

- On a congested path, a fill's deadline is at least 2.5 s away.
- Streams record in the fill what they send within 2 s, and the fill is urgent up to there.
- A stream that is ahead of its fill reads from the origin, because admission assumes that fills are on time.
  Those reads have no reservation, but each is slower than the fill that yielded.

| Runs of seed 792038 with late frames, on a shared machine | Before | After |
|---|---|---|
| 32 cores; two overlapping batches of 10 before, batches of 8 after | 4 of 20 | 0 of 24 |
| 4 at once on 4 cores | 2 of 4, both after the drop | 1 of 4: one first frame, 11 s before the drop |
| 4 at once on 2 cores | 3 of 4; 14 playbacks after the drop, 15 before | 4 of 4; 4 after, 59 before |
| 20 at once, load average 94 | Not run | 17 of 20 had violations, up to 12 s late |

We attribute the last two rows to CPU starvation, without a trace. Twelve other seeds with a popular title and
a drop of the origin passed.
