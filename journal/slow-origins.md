# Streams that stay on a slow origin

**Problem.** With one of three origins cut from 300 to 15 Mb/s, `bench` had 0 to 3 stalls a run, and the simulation none in 48
runs. The stalls came 3 to 16 s after a drop that was cleared in 0.7 s. Figures are for `regional` at `byte_scale` 1/4.

We logged every read and every sample of the link.

| Trace | Cause |
|---|---|
| Reads of 128 KiB took 300 ms of the link. Each left a queue, which held the pacer at 65% of the limit | The read size followed the relay's configured link, not the path |
| A read waited 2.6 s behind the bytes that the sockets held at the drop. The origin had reported a queue of under 1 s, so its stream was not moved | Padding and retransmissions share the link with that queue, so no report predicts the wait |
| Media got 2.4 to 2.9 of the 3.4 Mb/s that were reserved, and every buffer drained slowly | A link with a deep drop explains its late paths, so late delivery shed nothing |

In each case the relay saw the read wait for seconds, and had capacity reserved on a backup origin. It left only a silent origin.

| Change | Stalls in each run |
|---|---|
| None | 3, 2, 0 |
| A read is at most 110 ms of the path or of the stream's catch-up rate | 4, 0, 0, 1 |
| At most 110 ms of the path or 0.5 s of the stream, and a stream that is about to stall leaves a slow origin (chosen) | 0, 0, 0, 0 |

The first size was too small: with replies after 300 ms, a stream's one pending read carried less than the stream plays.

A stream leaves once its read has waited for 410 ms and is due within 1 s. An origin serves reads in deadline order, so a
wait alone is normal for a stream with 4 s of video, and a short deadline alone for one that starts.

The first version stayed only while the other origin had such a read too. After a 90% drop of a relay's ingress, streams then
changed origins twice a second: each change removed the evidence, wasted the bytes in flight, and kept the controller from moving
the stream. That run had 24 stalls. The other origin must now be idle or have answered a read of the last 205 ms, and have had
no overdue read for 3 s.

The rule does not depend on the cause. With a CPU quota of 10, 20, 30 and 50% of what an origin had used, no stream stalled.

## A shared link that hid the origin

In the simulation, an origin that lost half of its CPU time stayed overcommitted for 2.6 to 6.2 s in five of six seeds. Path probes had given the
site's uplink a limit, the uplink carried over 65% of it, and so it explained every late path. An origin's own probes go to other origins and need no
shared link. If they fail too, a shared link no longer explains its paths, and the same seeds take 2.1 to 2.6 s.

We did not take the probe's result as the limit. Under a real quota of 50%, probes carried 58 to 71 Mb/s while media got 20.

Three of 50,000 seeds still took 1.3 to 3.2 s to detect such a drop. Their origins had lost under 40%, and each relay got under 3 Mb/s from them, so the
paths were late only at times. The first long path probe, 0.4 s after the drop, already showed a queue of over 100 ms on that origin alone. With that evidence the
failed probe's rate is now the limit. A queue on all origins is a shared link's, and one under 75 ms can be padding's. A real quota leaves its
queue in the process, where path probes do not see it, so late delivery still handles that.

Of 2,000 seeds that each had one such drop, 7 failed before and none after.

## Padding to a relay whose link has dropped

After an 85% drop of a relay's ingress at `byte_scale` 1, padding still took 5.5 of its 20 Mb/s, and its queue stayed at 300 ms. The relay had
stopped its own probes, but origins kept padding their paths to it. The leader's commands waited in that queue. The stuck padding also lowered the
uplink's `measured` rate from 155 to 73 Mb/s in a 90% drop, so that 120 moves waited for a probe. The leader now removes such a relay from the peer lists.

| `rural`, two runs each | Cleared after, before | Stalls | Cleared after, now | Stalls |
|---|---|---|---|---|
| 85%, `byte_scale` 1 | 3.8 and 6.0 s | 10 and 25 | 0.6 and 0.7 s | 0 |
| 90%, `byte_scale` 1/16 | 1.9 and 2.1 s | 24 and 2 | 0.4 and 0.5 s | 0 |

The earlier runs had a busier machine, and all but the last had the first version of the rule above. A further 85% run, on `regional`, took 1.95 s without a stall.

The simulated origins had ignored the peer lists. In one of 32 simulated 80% drops, padding kept 36% of the relay's ingress, and a stream stalled
after 9 s. They now follow the lists, as real origins do.

## Bottlenecks that match no link

A scenario can shape the paths to single relays. With `bench`, four such drops were cleared after 2.9 to 3.9 s without a stall. Plays could use the path meanwhile:
13 of 18 simulated runs overbooked it. Closing the origin or relay at the first late report left 5. The rest are admitted before the path is late, or after
its limit has risen without a probe.

That closure also refused plays on a nearly idle cluster whose machine was overloaded, we infer because one slow read makes an idle path late. It now
waits for 800 ms of lateness, like a limit.

### A queue that varies around the threshold

Relays shrink their reads on a slow path, so its queue varied between 280 and 460 ms for a second before it stayed above 410 ms. Each dip restarted
the 2.5 s of an inferred link. A lower threshold would report healthy paths. Instead, a path must still exceed 410 ms to be reported, and its
lateness counts from when the queue was last under half of that.

| `unmatched_bottleneck.toml` on `rural`, seeds 1 to 32 | Relief: mean; maximum | Over 5 s |
|---|---|---|
| Before | 3.7 s; 5.64 s | 1 |
| Two thresholds (chosen) | 3.2 s; 4.50 s | 0 |
