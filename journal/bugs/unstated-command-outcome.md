# Commands that took effect were reported as failed

**Finder:** The model tester of the console.

**Symptom:** With a shard or the store down, a drain or a takedown failed and was in force.

**Cause:** The reply was that of the last shard that failed.

**Fix:** A 503 has `outcome`, which is `partial` if a shard has recorded the command and otherwise `unknown`,
and its detail names each shard's failure. The commands print that, and call the outcome of a lost reply
unknown.

**Test:** `test_shard_that_missed_commands_applies_them_before_its_first_play`.

**Cost:** A new field in the reply.
