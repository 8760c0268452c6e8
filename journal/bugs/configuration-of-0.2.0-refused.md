# Upgraded nodes refused a configuration of 0.2.0

- **Finder:** the model tester of the upgrade
- **Symptom:** With `unsafe_local_zero_copy = true`, or with sites that differ only in letter case, every node exited at its
  start.
- **Cause:** Both had become errors.
- **Fix:** The removed key is ignored, since relays always copy. Sites that differ only in case stay refused, because one
  site could then hold every replica of a title; the changelog has the step.
- **Test:** `IgnoresTheRemovedZeroCopyKey` in `tests/base/cluster_config_test.cc`.
- **Cost:** None known.
