# Estimates on slow links, deep drops, and pacing during a drop

**Problem.** Below 50 Mb/s an estimate could exceed the capacity, 80% drops on relay links were detected
after up to 1.4 s, and young streams stalled in 40% drops. Runs are `bench`, three at a time on an 8-core
virtual machine, with every probe sample logged. Links are 1 Gb/s at `byte_scale` 1/16, so a 40% drop
leaves 37 Mb/s and an 80% drop 12 Mb/s. "Slow" is 100 Mb/s at 1/4, which leaves 15 Mb/s.

## What the samples showed

| Observation | Change |
|---|---|
| Counters advance in steps of 64 KiB, which is 35 ms at 15 Mb/s. The halves of a window then differ by chance, and the probe counted as unsteady and was repeated | The fit has a standard error. The window grows from 240 to 440 ms until that is small |
| Two such steps in 40 ms can pass a probe on a link that has dropped | A loaded link must carry 256 KiB |
| The first order went to one connection and used up the budget. The idle ones then counted as draining, so the link did not seem to be the bottleneck | Each connection carries at least two segments, and only a recent order can show that it drains |
| After an 80% drop the shaper's queue holds 250 ms, so all padding counted as stalled | Stalled samples are no evidence either way, and any delivered segment is progress |
| 100 ms of padding was outstanding. It overflowed the queue, and took more than half of the link from media | 25 ms if media fills the link, and 62 ms without media |
| The headroom of an idle 600 Mb/s link was 500 Mb/s, so a burst was admitted on a measurement from before the drop | At most a quarter of the link |

Stalls also began up to 3.8 s after an egress drop, and a second probe sometimes lowered the limit by
another 11 to 31%. We infer that the socket queues never drained, because the pacer ran at exactly the
link's rate, and that retransmissions wasted the link. The pacer now slows down 100 ms into a probe, and
runs below the limit for 1 s after it.

## Results

The first five rows were measured together, as were the two pacing changes.

| Version | 80% drop under `peak`: worst detection; error | 40% egress drop with seeks: runs with a stall | Drop before a burst, ten relays: stalls |
|---|---|---|---|
| Before | 1.15 s; 36% (4 runs) | 4 of 6 | 0, 0, 1, 1 |
| Probe changes, without the rule for stalled samples | 1.20 s; 5.2% (8 runs). Under `profile` the error was up to 26% | Not run | Not run |
| And pacing | 0.67 s; 2.6% (4 runs) | 0 of 6 | 0, 42, 0, 0 |
| And that rule, the headroom, and `measured` falling with the pacer | 0.75 s; 4.4% (6 runs) | 0 of 6 | 0, 0, 0 |

On slow links, the worst error fell from 10.6% in nine runs, on an overloaded machine, to 1.6% in seven.

In 44 further runs, detection once took 1.03 s. On an origin with three media connections the padding
got a fair share, and drained in every fourth sample. A single such sample is now ignored.
That explanation was incomplete. An 80% egress drop later took 1.04 s, because a connection that had just
finished an old order counted as limited by its sender, and so as draining. Without that rule, six such
drops took 0.46 to 0.63 s, with errors of at most 1.7%, and no viewer failed over. Before, 2 to 66 did.

If 15% of the viewers sought during the probe, the estimate was 2 to 5.5% low in five of seven runs. The
bytes in flight on their closed connections now count as delivered. A first version took them from the
total sent, which includes what the shaper dropped, and once read 3.5% too much. One such run had a stall 3.7 s after the
drop, with the link full since, so the pacer now leaves the slack unused for 5 s.

On an origin, full sockets keep most of the backlog in the deadline queue, so a fixed second of draining
left the link idle. Draining now ends with the first interval in which the link is not full.
That made an estimate of the backlog unnecessary, which had been 0 during a burst of new streams.

Limiting the testbed's packet size would have hidden the steps, but real network cards batch as well.
A longer stall timeout was rejected without a trial: a node that loses most of its peers would report a drop.

## A relay without origins

A relay that was cut off from the origins reported drops to 5 and 14 Mb/s on its 23 Mb/s links. Its only
peers were relays that had just taken its streams, and their queues delayed the padding. With less padding
outstanding, the same fault read as 1.3 Mb/s, and the pacer then delayed failovers. A relay's backlog now
counts only while an origin responds.

## Young streams behind a queue

A stream has one pending read, and from a congested origin it read only the bytes that were due. A
queue of 250 ms then makes it 500 ms late, which is the whole guard time of a young stream. Streams with
under 1 s now keep reading ahead. In 1,200 simulated drops on slow links, that and a few unrelated changes
removed the one stall that no suspension had caused.

In one burst after a drop, eight viewers started late, with 4 to 7 frames, and stalled at once. A client now
needs 0.25 s of video to start, not 0.1 s.

## Recovery

On a 22 Mb/s link that flapped every 3 s, the limit rose once, and after a lasting recovery it took 30 s
instead of 20. We attribute both to the same steps of 64 KiB in a 40 ms probe. A recovery probe now carries
1 MiB or lasts 100 ms, and runs three times a second during the hold-down, which is 12 s after a flap.
One of five runs then still took 34 s: probes that were short of padding counted as failures if a single
packet was outstanding at their end. A failure now needs a backlog throughout the last 40 ms.
