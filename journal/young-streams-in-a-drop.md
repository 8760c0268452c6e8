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

## Still open

An independent client ran 60 random drops of 15 to 40%. Three had one late playback, by 8, 35 and 60 ms.
Each had sought between 0.1 s before and 0.3 s after the drop, got the top rendition, and was downgraded
about 0.6 s later. Simulation seed 12075057 shows the same sequence, with a stall of 0.89 s.

In `compare_hls` at 75% load with seed 7731, two streams stalled four times, 8 to 12 s after the drop. Their
relay's estimate was 1.8% high, which leaves little of the 3% slack to drain its queue. That is a guess.

Another 80 runs had five with late playbacks, and all nine that we examined followed a seek. In three runs
it was the first frame, so the start came later than stated: by up to 603 ms after a 15% drop, and by 83 ms
without a fault. This client does not locate again when too little is buffered at its start, as the
protocol says. The causes were not traced.
