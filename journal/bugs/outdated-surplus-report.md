# An origin left a title's record just after a publication had listed it

- **Finder:** a run of the unit tests under ThreadSanitizer
- **Symptom:** After a title whose origins were lost was ingested again, its record briefly listed one holder instead of two.
  The origin added itself again within a poll.
- **Cause:** A publication reaches an origin's log before its poll reads the new record. The origin then reported the newer
  revision, and judged its copy surplus by the former record, which still listed the lost origins.
- **Fix:** An origin whose log has a later revision than the record reports what it holds, and no copy as surplus.
- **Test:** `ATitleWhoseOriginsAreLostIsPublishedToOthers`, with six copies on four cores under ThreadSanitizer, failed 7 of
  180 times before and 0 of 180 after. It has no deterministic test.
- **Cost:** None known.
