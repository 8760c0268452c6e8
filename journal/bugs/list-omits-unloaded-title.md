# The list of titles omitted those that the controller had not loaded

**Finder.** The model tester of the replay.

**Symptom.** `GET /v1/titles` and the pages showed no such title, while `GET /v1/titles/ID` answered 503.

**Cause.** The list had only loaded titles. The pages ignored `unloaded_count`.

**Fix.** The title is listed and searched by the label of its record, with `"loaded": false`. The pages call it
temporarily unavailable. Only the catalog file has the duration, and a record with it would have a format that 0.2.0
refuses, so `duration_s` is 0. `unloaded_count`, which no release had, is gone.

**Test.** `UnloadedTitleTest`, and `test_title_that_the_controllers_cannot_load_is_listed`.

**Cost.** One more field in the API. A 503 was rejected, because one lost title would close the whole catalog.
