# A paused cached stream counted as protected by a fill that had not reached it

- **Finder:** a model developer, by reading.
- **Symptom:** After its backup relay failed, the stream got a backup whose fill had just begun, and held no origin. After a second failure its
  resume would have had to wait for that fill.
- **Cause:** Every fill counted as usable for a paused stream that was already cached.
- **Fix:** That holds only on the stream's present relay and backup, where a seek waits for the fill by design. Any other fill must have the bytes
  that a resume sends first. Until one has, the stream reserves an origin if that fits, and otherwise counts as unprotected.
- **Test:** `PausedCacheTest`.
- **Cost:** A drain of such a stream on full origins waits for another fill. Speed was not measured.
