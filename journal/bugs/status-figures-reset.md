# The history and the refusal counts reset when all controllers of a shard stopped

**Finder.** Recorded in `docs/runbook.md` as a limit.

**Symptom.** `status` and the console began again from nothing.

**Cause.** Both were only in the controllers' memory, and the replay starts at the last snapshot.

**Fix.** Each controller saves them in `status/`, and the replay continues the counts. A summary that has missed batches
yields to a peer's that has not, and the log of a new store starts new counts.

**Test.** `StatusFilesTest`, and `test_history_and_refusals_outlast_a_restart_of_all_controllers`.

**Cost.** Two small unsynced files every 2 s, and at most 301 files. They have format version 1. A power loss can lose
them.
