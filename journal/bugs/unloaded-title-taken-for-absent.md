# A title that a controller had not loaded was taken for absent

**Finder:** The model testers of the operator's tools, the catalog and the store.

**Symptom:** With a full disk on the leader, a replaced title got 404 and lost its pin, and `drain` of the
only origin of a new title returned at once.

**Cause:** The registry held only loaded versions. The old version was retired although the new one had failed
to load, and the counts that `drain` reads omitted such titles.

**Fix:** The registry lists an unloaded current version with its origins. The title then counts for `drain`,
pins and takedowns, and gets 503 unless its previous version still plays. A controller whose disk refuses a
catalog file keeps it in memory.

**Test:** `UnloadedCurrentVersionIsNeitherUnknownNorUnpinned`; `tests/integration/test_unloaded_titles.py`.

**Cost:** A controller with a full disk answers 503 for the subtitles of such a version.
