# The list of titles omitted unloaded ones silently

**Finder:** The model tester of the replay and the settings.

**Symptom:** `GET /v1/titles` answered 200 without a published title that the controller had not loaded.

**Cause:** The list holds only loaded versions, since a title's duration and default name are in its catalog
file.

**Fix:** The reply states their number as `unloaded_count`; it still does not list them. A 503 was rejected,
because one lost title would close the whole catalog.

**Test:** `test_shard_gets_a_leader_without_the_title_of_a_stream`.

**Cost:** A new field in the reply.
