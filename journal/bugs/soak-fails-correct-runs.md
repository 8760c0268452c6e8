# The soak exits with 1 on correct runs

Still open: the raw checks, which cause it, run beside the net checks, because only they detect some leaks.

- **Finder:** a model's [soaks for 0.3.0](../final-soak.md).
- **Symptom:** A restarted controller, etcd member or relay failed the growth check, and so could a node that gained viewers. A vanished viewer's stream failed the check of the end.
  The sampler also counted a shard that did not answer as one with no stream.
- **Cause:** The growth check compared young processes of the middle third with older ones of the last, and descriptors follow the load. The check of the end counted a stream that is
  [parked for 2 minutes](set-top-outage-loses-stream.md), without a reservation, as not released.
- **First attempt:** `e08fbff` and `9af2070` were reverted after a model tester showed that any number of streams could be parked, and that a standby could grow to a leader's size.
- **Second attempt, the net checks:** The limits are unchanged, and [what load or warm-up explains](../../docs/testbed.md#soak) is subtracted from each sample. A controller is compared only with itself. Each parked stream needs a viewer that,
  by the viewers' own history, vanished in the last 135 s. While the controller does not answer, its last counts stay in force.
  Three checks are new: growth with a process's age, which finds a leak that regular restarts hid; every relay's heap; and the connections per stream.
- **Second reader:** A model tester found two kinds of leak that only the former checks caught: connections that both ends leak on the less loaded controller, and a leak within the
  allowance for a takeover. The net checks now detect the second, and the first only if that controller never restarts. Of 185 random leaks that the former checks catch, three
  small ones in restarted processes pass the net checks, and 48 others fail only those. They also match parked streams with vanished viewers by count, not by ID.
- **Present state:** The former checks are restored unchanged as `check_raw_growth` and `check_raw_remainder`, and a run must pass both kinds. All 185 leaks and both connection leaks fail.
  The samples of [the last run](../final-soak.md#the-last-run) fail the raw check for controller 1's descriptors, heap and memory, which pass the net check.
- **Test:** `test_soak_checks.py`, with three expected failures for the false alarms, and `test_benchmark_checks.py`.
- **Cost:** None in the product. A slow leak of a process that never gets old is below the limit of both kinds of check.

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

No allowance covers etcd's leader, which has 10 to 15 more descriptors than a follower, so a change of leader can also fail the net check.
