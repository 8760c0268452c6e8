# Silent origins and late cache fills

## A congested origin is not a dead one

**Problem.** At full size, an origin that was capped by 40% was reported down 140 times, and 1,645 streams moved to
their backups. A relay gave up after 700 ms of silence, and two retransmission timeouts take 660 ms. We infer that
cause; the run has no TCP trace, and it has not been repeated with this change.

| Option | Verdict |
|---|---|
| A longer timeout for every stream | A young stream stalls, and its stall can end after P5's 3 s |
| Count TCP's acknowledgements as life | The kernel of a paused origin acknowledges too |
| Ask the controller | It cannot see a partition between one origin and the relays, and a playing stream must not depend on it |
| Let each stream decide (chosen) | After one timeout, streams that would stall within 2.5 s move. The others wait for three |

In the core test, a silence of 1.1 s moves the young stream and not the old one, and closes no connection. If all
origins are silent at once, the relay is the one that is partitioned, and the short timeout still applies.

## Fills

**Problem.** Found by reading. A fill had one read in flight: 512 KiB in each 20 ms is 200 Mb/s, and less on a link
whose reads are smaller. The planner predicted each fill's progress, released its reservation at the predicted end, and
let viewers rely on it. A viewer that overtook a late fill read from the origin with no reservation.

A fill now keeps its catch-up rate times the origin's read time in flight, and reports its offset. A lag of up to 500 ms
changes nothing, so that jitter moves no viewer. Beyond it, every later arrival time shifts, and the scan that
verifies cached streams reserves an origin for those that would overtake the fill. The relay reads nothing for them meanwhile.

Two things went wrong on the way.

- The relay first reported such a viewer as off its plan. The planner answered with the same plan, eight times a second,
  because only the fill's report tells it anything new. That report was removed.
- The unreserved reads had hidden a planner defect. It checked that a fill had the *last* byte before a rendition switch in
  time, but a slow startup can need the first bytes too early. In one simulation seed a viewer then waited 3 s. It now
  checks each point of the schedule.

A stream whose fill is absent altogether still reads from its origin, because it must play without a controller.
