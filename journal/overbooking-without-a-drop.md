# Overbooking without a capacity drop

**Problem.** In 6 of 100,000 simulation seeds, the logged reservations of a link exceeded its capacity by
0.4 to 9%, although no link had dropped. All were links of about 20 Mb/s. In three that we traced, the
next changes were logged about 20 ms later.

| Cause | Why the plan exceeded the link |
|---|---|
| A stream resumed on an origin that had just failed, and then moved to its backup | The other streams had taken the spare |
| A relay that was cut off from all origins moved its streams to their backups | The spare covers one origin's failure, and not two |
| A stock player resumed with a running clock and almost nothing buffered | The floor does not cover the frames before the switch keyframe |
| A resume took the capacity that a seek had just released | The seek's relay acknowledged later, so the resume was logged first |

## Options

| Option | Verdict |
|---|---|
| Refuse such a change | It stalls an admitted viewer, although downgrading another makes room |
| Reserve the old rendition's frames while a stream is paused | Covers one of the four causes, and costs capacity all the time |
| Log all changes in the order of planning | Covers one cause, and every seek would wait for the slowest relay |
| Defer only the changes whose links are full (chosen) | Covers all four |

Only the last was built. The ledger already contains the pending change, so the renegotiator makes room
as it does after a drop. The change then waits for the earlier ones to be acknowledged. At first it
was logged regardless after 250 ms, because its viewer's buffer is draining.

A relay that has lost its origin reads from the backup before any controller knows. The deferral keeps the
logged reservations within the link in that case, but does not delay the traffic.

## Result

A sweep of 30,000 new seeds had no overbooking. A later, shorter one had one: a relay without origins moved its
streams to a backup origin, and nothing made room there within 250 ms. Cache fills were evicted 0.15 s later.

## Removing the last case

That seed (22003486) had two causes.

- The relay's origins timed out 0.12 s apart, so the streams of several switched to the last one, which was just as
  unreachable. They now time out together if none has sent a byte.
- The deadline logged a change that did not fit. It now aborts the change, and the caller plans it again. The newest is
  aborted first: pending streams cannot be renegotiated, so the older changes must get into the log to make room.

Waiting for the renegotiator's final round, 700 ms in, was rejected without a trial, because it holds every
pending stream for that long. Within 3 s of a drop on its path, a change is still logged at the deadline, since P3 covers
that link. In 4,000 single-fault seeds with only the first fix, no change reached the deadline without room.

[The order of the log](log-order.md) replaces that exception.

## A reconnection in the spare

`RandomOperationsTest` failed in 5 of 1,500 seeds. In four, a playing stream reconnected on a full link, and was
planned like a failover, within the spare, although no node had failed. It now takes a lower rendition first.
In the fifth, a fetch schedule was 2 bytes behind its send schedule: each merge of two almost collinear segments
could lose a byte, and the losses added up. Seeds 0 to 6,000 then passed.
