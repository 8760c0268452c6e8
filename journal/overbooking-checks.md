# Checks that could miss an overbooked link

## Problem

A review of the checks found three gaps.

1. The simulation excused violations by a substring of their text. With overlapping faults that excused
   every overbooked link, although P1 has no condition on the number of failures.
2. The checker reported no overbooking of a link after that link's first drop.
3. No seed ran the ledger's worker thread, and so none ran the fast admission path of every server.

## The rule

A change of any cause overbooks a link if it raises the link's reservations past the most that the shaper
passed within the last second. A second is the age that a measurement may have. An admission is judged at
the earliest time at which it can have been confirmed, which is when its leader began the next batch or
the viewer got its answer. An admission that the log rolls back holds nothing.

| Option | Result |
|---|---|
| Compare with the logged `measured` rate only | Rejected. Plays that wait out a store's pause fit the rate that was logged before the drop |
| Judge an admission at its batch's time | Rejected. A store can hold that batch for seconds |
| Compare with the shaper at once | Rejected. No system can know of a drop at the instant at which it happens |

To confirm that the check sees a stale admission, the controller's recheck was disabled.
`store_pause_in_drop.toml` then reported 106 Mb/s on a link of 86 Mb/s. The first version of that scenario
passed even so, because its ramp was too slow to leave plays waiting.

## What it found

With the product unchanged, 11 of 500 seeds failed, and 34 of 1,500. Of those 34:

| Count | Cause |
|---|---|
| 16 | The change exceeded the logged limit. It was allowed because a drop had overcommitted the link anyway |
| 15 | It fitted `limit` but not `measured`, as on a node that has just restarted |
| 3 | It fitted a measurement that was more than a second old |

The planner now logs no change that raises a load past `measured`. Two kinds remain, both rare and nearly
always under overlapping faults:

- A link drops while it cannot be measured, and a failover, seek or resume then fits the old measurement.
  Refusing every such change was considered and not built: it would stall each viewer of a failed relay
  whenever the controller cannot reach the origins, whether or not a link has dropped. P1 speaks of
  measured capacity, and such a change fits it, so the checker counts it as a late detection (P3). That is
  weaker than the rule above, because overlapping faults excuse P3. An admission never gets this treatment.
- One shard raises its load within its own share, while another is still above its share.

Long sweeps also found two faults that 500 seeds do not show. A new leader admitted plays on the shared
links' measurements from the log, however old they were. And in 4 of 50,000 seeds a stock player got a frame
of two renditions, because a resume without a position switched renditions at an estimated offset.

## Reservations above the measurement

A shaper is not the only limit: an origin without CPU time carries less than its link. The simulation models
that as a drop that the origin's probes cannot attribute, and the checker times it like any drop. `bench`
knows only its shapers, so the checker also reports `max_measured_overcommit_s`. It is a figure and not a
violation there, because `measured` also falls when a probe's peers are slow. The simulation requires at most 2 s.

## A vanished viewer after a takeover

Two seeds in long sweeps released a vanished viewer after 15.0 and 15.6 s. Both had a takeover, and later
a relay failure. The number of a locate call is not in the log, so the new leader took the set-top for a stock
player, which can connect at any time. It kept the stream while the relay looked unreachable. It now also uses
the logged number of the stream's last changing call.

## An outdated measurement is an overbooking

The exception above is gone: a change past the link's real rate breaks P1, whatever was measured.

Whether a change raises the load is now judged on the sum of each stream's highest rate in each second, rounded up to
1,024 b/s. The peak of instantaneous samples also rose when a replanned stream changed its rate by a few bits a second, or moved
bytes within a second, on a link that a drop had overcommitted. Comparing exact schedules in the planner was rejected without a
trial, because it would stall a viewer for those few bits. The excess itself is still judged on exact samples.
