# Stalls under overlapping faults

## Problem

The simulation excused every stall of a seed with overlapping faults, which are 40% of the seeds. So nothing tested that quality falls before anybody stalls, except when a group failed at one instant.

## Design

`SurvivingCapacity` lists, for each stall, the intervals in which the stream may stall, and requires them to cover it. It reads the faults, the operator's commands and the logged floors, and no estimate of the cluster.

| Question | Answer |
|---|---|
| Do the relays suffice? | The floors of a region and its fallbacks against their usable relays, less one floor for each relay, since no stream is divided |
| Do the origins? | Hall's condition over all sets of origins, with each title's replicas and the lesser of link and disk |
| Do the shared links? | Each must carry all floors of its regions |

Each errs towards a shortage: cached streams count as needing an origin, a varying floor counts with its maximum, and a node that is partly cut off counts as failed.

## What the bounds needed

| Version | Result |
|---|---|
| 6 s after a shortage, and 4.5 s after any failure of a controller or store | 400 of 400 overlapping seeds passed. In 100 seeds on `regional`, all but one of the 456 judged stalls ended at least 2.7 s before their bound |
| 3 s after a shortage; a takeover only extends another excuse | 3 of 500 failed. Two were clients in a backoff of up to 3 s, which is deliberate, so the bound is 5 s. One was a leader cut off from the relays, whose replacement takes 4.7 s |
| The same with `--faults correlated`, whose even seeds now overlap | 9 of 400 failed |

The default clusters have two to four relays in a region, so most of their stalls follow a real shortage. The correlated ones found two bugs:

| Bug | Effect | Fix |
|---|---|---|
| A client had at most three attempts pending. If two relays and a controller were silent, the fourth waited for a timeout of 2 s | Stalls of up to 2.4 s past the bound, beside a leader and free relays | A failover that has reached no relay tries five servers promptly: two relays, a controller, a third relay and the other controller |
| A failover was bound by P5 only once the stream's startup had ended. A second failure during the first one's restart got `forced_floor` | A planned startup of 5.8 s | A remaining startup as short as a failover's counts as ended |

With both fixes, the 5 s bound and an allowance for slow stores, 2 of those 400 seeds fail. The fixes were not measured one at a time.

| Seed of that build | Stall |
|---|---|
| 66 | 55 ms past the bound, on `rural` with nodes that answer 0.1 s late: a redirect to another relay, and then the longest startup of a failover |
| 344 | 1.8 s past it. Two relays kept passing the failover to a former leader for 3 s after a partition had healed. Not traced further |

The new seeds 401 to 700 had seven failures. Four are stalls of this check, 0.1 to 2.9 s past their bounds, and three are in seeds without an overlap. [The list](../docs/simulation.md#failing-seeds) has them; none is fixed.

## Remaining steps

1. Suspensions, late failovers without a stall, and the stalls of segment players are not judged.
2. `bench` does not use this check, because a scenario file does not state that its faults overlap.
3. A standby needs 4.7 to 6.2 s to replace a leader that is cut off from the relays. A stream that moves in that time stalls, and the check excuses it.
4. Relay buffers are not among the surviving resources.
