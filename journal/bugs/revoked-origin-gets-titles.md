# A revoked origin received new titles

**Finder:** The model tester of the guards.

**Symptom:** `ingest` uploaded to a revoked origin and counted it as a replica. Its keys also read other
origins' replicas and reached the store.

**Cause:** Only drains were copied to the origins' roster, and all origins shared one token and had store
certificates.

**Fix:** An earlier change already treated a revoked origin as drained, gave each origin its own tokens, and
moved its access to the title records behind the controllers. The tester's script passed before this round's
fixes.

**Test:** `test_revoked_origin_gets_no_record_and_no_upload`; `test_revoked_origin_cannot_read_from_another`.

**Cost:** Not measured.
