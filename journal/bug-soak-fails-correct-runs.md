# The soak exits with 1 on correct runs

Still open.

- **Finder:** a model's [soaks for 0.3.0](final-soak.md).
- **Symptom:** A restarted controller, etcd member or relay fails the growth check, and so can a node that gains viewers. A vanished viewer's stream fails the check of the end.
- **Cause:** The growth check compares young processes of the middle third with older ones of the last, and descriptors follow the load. The check of the end counts a stream that is
  [parked for 2 minutes](bug-set-top-outage-loses-stream.md), without a reservation, as not released.
- **Attempt:** `e08fbff` and `9af2070` compared processes of the same age, or else with node 0 of the role, and allowed parked streams. A model tester showed that this was less strict: any number of
  streams could be parked, and a standby could grow to a leader's size. So the former checks are back. A replacement must bound the number of parked streams, and needs a baseline for each role's state.
- **Test:** `test_soak_checks.py`, whose correct runs are expected failures.
- **Cost:** None.
