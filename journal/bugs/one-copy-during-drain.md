# `ingest` confirmed one copy while an origin was drained or revoked

- **Finder:** The model tester of upgrades.
- **Symptom:** With two origins, one of them drained for a restart, it exited with 0 and one disk had the title.
- **Cause:** The minimum was limited to the number of undrained origins.
- **Fix:** It depends on all configured origins. A drained one takes a copy if the others are too few.
- **Test:** `ADrainDoesNotLowerTheNumberOfCopies`, `test_revoked_origin_gets_no_record_and_no_upload`.
- **Cost:** `ingest` fails while one of two origins is revoked.
