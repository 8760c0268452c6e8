# The soak exits with 1 on correct runs

- **Finder:** a model's [soaks for 0.3.0](final-soak.md).
- **Symptom:** A restarted controller, etcd member or relay failed the growth check, and so could a node that gained viewers. A vanished viewer's stream failed the check of the end.
  The sampler also counted a shard that did not answer as one with no stream.
- **Cause:** The growth check compared young processes of the middle third with older ones of the last, and descriptors follow the load. The check of the end counted a stream that is
  [parked for 2 minutes](bug-set-top-outage-loses-stream.md), without a reservation, as not released.
- **First attempt:** `e08fbff` and `9af2070` were reverted after a model tester showed that any number of streams could be parked, and that a standby could grow to a leader's size.
- **Fix:** The limits are unchanged, and [what load or warm-up explains](../docs/testbed.md#soak) is subtracted from each sample. A controller is compared only with itself. Each parked stream needs a viewer that,
  by the viewers' own history, vanished in the last 135 s. While the controller does not answer, its last counts stay in force.
  Three checks are new: growth with a process's age, which finds a leak that regular restarts hid; every relay's heap; and the connections per stream.
- **Second reader:** A model tester found two kinds of leak that only the former checks caught: connections that both ends leak on the less loaded controller, and a leak within the
  allowance for a takeover. The second fails again, and the first only if that controller never restarts. Of 185 random leaks that the former checks catch, three
  small ones in restarted processes pass, and 48 others fail only the new checks. So the new checks are not as strict in every case.
- **Test:** `test_soak_checks.py` and `test_benchmark_checks.py`.
- **Cost:** None in the product. A leak can no longer fail by adding to a warm-up; it must exceed the limit by itself. As before, a slow leak of a process that never gets old is below that limit.

## What a connection takes

From the first 820 s of a soak of `acdba27` on `regional`, seed 1, on 3 cores. Its samples pass the growth checks. After that, builds took the cores' time: controller 0 went from 96 to 177 MiB
with a heap of up to 92, and kept 126. So that run says nothing about 30 minutes.

| For each viewer's connection | Measured | Subtracted |
|---|---|---|
| Descriptors | 1, above 75 to 95 | 1 |
| A controller's heap, MiB | 0.025 to 0.035 | 0.03 |
| A relay's heap | About 0.02 | 0.02 |
| A standby's resident memory | About 0.03 | 0.03 |
| A leader's, in addition | 0.024 to 0.035 | 0.025 |

A 3-minute run of the new code ended with 13 parked streams for 13 vanished viewers, and passes the check of the end. It first failed, because one slow sample had set the offset between the two clocks.

Two steps are not explained, and can still fail a correct run: etcd's leader has 10 to 15 more descriptors than a follower, and a restarted `store` process keeps 10 to 25 MiB, differently at each start.
