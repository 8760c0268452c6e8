# A leader kept the replay status that it had as a standby

**Finder:** The model developer and the model tester of the replay, independently.

**Symptom:** A controller that took over after waiting for a title version answered `/healthz` with 503 for as
long as it led, and did not copy drains to the origins' roster. No release had this bug.

**Cause:** The status was updated only after a read of the log, and a leader makes none.

**Fix:** It is also updated after each append.

**Test:** `test_shard_gets_a_leader_without_the_title_of_a_stream`.

**Cost:** None.
