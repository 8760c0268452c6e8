# The soak exited with 1 on correct runs

- **Finder:** a model's [soaks for 0.3.0](final-soak.md).
- **Symptom:** A restarted controller, etcd member or relay failed the growth check, and a vanished viewer's stream failed the check of the end.
- **Cause:** The growth check compared young processes of the middle third with older ones of the last. The check of the end counted a stream that is
  [parked for 2 minutes](bug-set-top-outage-loses-stream.md), without a reservation, as not released.
- **Fix:** Samples now hold each process's age, and [the baseline](../docs/testbed.md#soak) comes from the middle third's samples that are at least as old. It is unchanged for a node without restarts, and the first third
  still counts for nothing. Every stream must be ended or parked after 80 s, and none may be parked 2 minutes after the last release.
- **Test:** `test_soak_checks.py`. The former checks fail its four correct runs with restarts or a parked stream; its leaks fail both.
- **Cost:** A process that is older than all of its node's in the middle third may reach the size of its role's node 0, plus the tolerance. For a standby controller that can be a leader's size. A leak that only
  depends on the age is the same in both thirds if restarts are frequent, so, as before, only node 0 shows it. Parked streams are counted, not followed one by one.
- **Open:** Descriptors follow the load. In [a soak without enough CPU time](final-soak.md#resident-memory-of-the-controller), the check now passes a restarted relay, but still fails controller 0 (757 and 872 descriptors for 546 and 627 streams) and
  relay 4 (141 and 229), which ended with 80 and 90. `test_descriptors_that_follow_the_stream_count_pass` is an expected failure. A baseline of only the same age was tried first; it failed a restarted controller that had no leak.
