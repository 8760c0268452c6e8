# One primitive for start, seek, resume, failover and renegotiation

## Problem

Five operations change how a stream is delivered. Each must be checked against the ledger, logged
before it takes effect and fenced against older versions of itself. Written separately they would be
five protocols, and their pairs (a seek during a failover, a takeover during a renegotiation) would
each need an argument of their own.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| The backup relay holds a dormant copy of each plan and takes over by itself | Doubles the prepare traffic and the acknowledgements that an admission waits for. The dormant plan is useless anyway: the backup starts empty, so its fetch schedule depends on where the client is at the failure. |
| The controller detects a dead relay and moves all of its streams in one batch | Needs a failure detector that is both fast and right. It cannot see a relay that reaches the controller but not its viewers, and it moves streams needlessly in the opposite case. It must also guess each client's position. |
| Relays read schedules from the catalog | Every relay would need the precomputed files of 60,000 titles, or would fetch about 130 KB for each play. |
| Every operation is "plan from a position"; the client drives relay failover; the plan carries explicit polylines | Chosen. |

## Consequences

- A failover is one ordinary decision (prepare, append, commit), so it needs a controller and a
  store quorum. That is within the single-failure promise, and it is why a failover that coincides
  with a takeover waits for the takeover.
- A node needs only one acknowledgement number. Prepared plans expire by themselves, so there is no
  abort message.
- Capacity that a change frees is held from new admissions until the old relay acknowledges the next
  command. Keeping both reservations in the ledger until then was rejected: a mass seek on a full
  link would see twice its real load and downgrade needlessly.

## What the first draft got wrong

- It stored one flag for an unresolved rendition switch, to be undone by dropping the last splice.
  That is wrong when a second capacity drop *replaces* a switch that is still ahead. The record now
  holds both splice lists, and the client's rendition selects one.
- It treated a repeated locate call as harmless. A duplicate that a paused controller forwards
  seconds later names an old offset, and planning from there drops a splice that the client has
  already passed. Calls now carry a sequence number.
- It numbered generations for each stream. A deposed leader can prepare generation n + 1 without
  logging it, and its successor can then log a different n + 1. Generations now contain the epoch.
