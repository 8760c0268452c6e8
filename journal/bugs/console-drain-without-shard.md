# The console calls a drained relay stopped while its shard does not answer

- **Finder:** the model tester of the operator's tools.
- **Symptom:** The settings table showed "stopped" for a relay with four viewers, and "0 streams left" for an origin that the other shard's streams read from.
- **Cause:** The page took a node that the status lacks for a stopped one, also when a whole shard was missing.
- **Fix:** Like `wavelength drain`, it calls the progress unknown while a shard has no leader.
- **Test:** `test_drained_relay_of_a_shard_without_a_leader_is_not_called_stopped`.
- **Cost:** None.
