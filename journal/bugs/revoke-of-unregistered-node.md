# `revoke` could not be repeated after a loss of the store

**Finder:** The model tester of the operator's tools.

**Symptom:** `revoke` of a retired relay got 404 from the new log. The relay could then register and serve
viewers.

**Cause:** A setting needed the node's index in the log.

**Fix:** Settings are kept by name, and apply when the node registers. Any valid name but a controller's or a
store's can be revoked; the command warns if no shard knows it.

**Test:** `test_every_shard_has_the_settings_of_relays_and_regions`.

**Cost:** A mistyped name gives a warning instead of an error.
