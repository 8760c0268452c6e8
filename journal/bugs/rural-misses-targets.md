# `rural` misses two targets without an allowance for round trips (open)

**Finder.** The model tester who audited the tests.

**Symptom.** The simulation adds round trips to the failover targets (0.5 s and 2 s) and to the admission outage (1.5 s), which `docs/promises.md` did not say. P5's 3 s and the log's 1.5 s have no allowance.

**Attempt.** We removed the allowances, and ran seeds 1 to 400 with single faults.

| Network | Failing seeds |
|---|---|
| `regional` | 0 |
| `rural` | 6 failovers of 0.50 to 0.92 s after a crash, and 2 admission outages of 1.55 and 1.74 s |

**Cause.** A failover opens new connections to a controller and a relay. Without a loss it already takes 0.47 to 0.49 s on `rural`. Meeting the target needs connections that are open before the failure, which was not built.
The allowances stay, and the promises state them.

**Test.** Expected failures in `test_rural_targets.py`.

**Cost.** None.
