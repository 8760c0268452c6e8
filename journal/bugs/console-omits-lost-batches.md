# The console did not report lost batches

**Finder.** The model tester of the operator's procedures.

**Symptom.** `events` warned of lost batches, and the console showed an empty table with no warning.

**Cause.** It read `unreachable_shards` but not `missing_batches`.

**Fix.** It shows both, for every page that it has loaded.

**Test.** `test_query_names_the_batches_that_every_disk_has_lost`.

**Cost.** None.
