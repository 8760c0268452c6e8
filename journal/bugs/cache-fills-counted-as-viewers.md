# `status` counted cached copies as viewers

**Finder:** The model tester of the operator's tools.

**Symptom:** With no viewer and a pinned title, a store failure affected 4 viewers.

**Cause:** The shard's stream count included cache fills.

**Fix:** An earlier change already counted them separately. The tester's script passed before this round's
fixes.

**Test:** `test_cache_fills_are_not_counted_as_streams`.

**Cost:** None.
