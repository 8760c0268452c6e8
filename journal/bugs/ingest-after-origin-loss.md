# `ingest` did not restore a title whose origins were lost

- **Finder:** The model tester of the catalog.
- **Symptom:** It answered "unchanged" with no replica anywhere. With an empty work directory, the new holders removed
  themselves from the record.
- **Cause:** A listed origin counted as a replica, also a dead one.
- **Fix:** "Unchanged" needs two origins that confirm the files now, and leaders that have loaded the version. A
  publication removes the origins whose upload failed from the record, and a replica is not surplus while an assigned
  origin is silent.
- **Test:** `ATitleWhoseOriginsAreLostIsPublishedToOthers`, `test_a_title_whose_origins_are_lost_is_not_unchanged`.
- **Cost:** An unchanged title costs a request to each holder and controller, and up to 5 s if one hangs; not measured.
  It fails while fewer than two origins answer.
