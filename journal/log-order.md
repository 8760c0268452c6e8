# No change enters the log over capacity

**Problem.** With a checker that judges every change, 12 of 300 simulation seeds broke P1, all under overlapping faults.
It continues [overbooking without a drop](overbooking-without-a-drop.md).

| Cause | Fix |
|---|---|
| Within 3 s of a drop, a change that did not fit was logged after 250 ms anyway | Removed. A change that raises no slot of a full link is logged at once, and any other waits |
| A change was compared with `limit`, on a link that had just restarted with nothing measured | It is compared with `measured`, and asks for a probe |
| A forced plan took any path | Its links must carry their floors, so that shedding can make room |
| Changes of a drop, and of paused streams, were not checked | They are, except on a link that they relieve |

## Whose release a change may use

The ledger holds changes that may yet be aborted. A change used to wait for every older generation. With the first three
fixes, 3 of 400 seeds still overbooked. By reading, a waiting change could follow another whose own wait had not ended.

| Option | Verdict |
|---|---|
| Let each waiting change block the later ones | Not built: in a burst of failovers, the chain does not end until the burst does |
| Keep a second ledger for the log | Not built: it doubles the cost of every play |
| Build the log's load of a full link on demand, from the ledger and the pending changes | Chosen. It is exact, needs no generations, and runs only for changes that do not fit beside the holds |

Seeds 1 to 600 then had no overbooking.

## A wrong first step

A failover then waited 214 ms for a probe, because its preferred plan exceeded the measured capacity, although its backup
reservation was measured. A playing viewer now takes the first option that fits `measured`, and waits for a probe only in
the options that use the whole link.
