# A bottleneck that matches no link is found late (open)

**Finder.** The simulation; it is a known exception of P1 and P3.

**Symptom.** A drop of the path from one origin to one relay is detected after about 3 s, and a play can overbook it meanwhile.

**Cause.** Path probes and the ledger know regions, not single relays, so only late delivery shows it.

**Attempt.** We limited a path at its first late report, after 300 ms instead of 2.5 s. `unmatched_bottleneck.toml` on `regional`, seeds 1 to 8:

| Variant | Detected after | Runs with an overbooking | Failing seeds with single faults |
|---|---|---|---|
| Unchanged | 2.6 to 3.2 s, and once 6.2 s | 2 | 0 of 3,000 |
| At the first report | 0.8 to 1.2 s, and once 3.1 s | 0 | 6 of 1,500, of which at least 3 suspended streams |

That misses the bound too, and suspends viewers in ordinary faults, so it was not kept. Lateness needs a backlog, and so cannot prevent the first
overbooking. That needs a proven rate and a ledger resource for each pair of an origin and a relay, which was not built.

**Test.** An expected failure in `test_capacity_exceptions.py`.

**Cost.** None.
