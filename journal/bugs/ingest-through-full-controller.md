# `ingest` failed if its controller had a full disk

**Finder.** A lead of a model developer.

**Symptom.** The publication failed, although that controller can hold and play the title in memory.

**Cause.** `PublishVersion` required the catalog file in the cache on disk.

**Fix.** It accepts the copy in memory.

**Test.** `test_ingest_succeeds_through_a_controller_with_a_full_disk`.

**Cost.** None.
