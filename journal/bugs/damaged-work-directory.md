# `ingest` published an incomplete work directory

- **Finder:** The model tester of the catalog.
- **Symptom:** A kept encode that had lost a file replaced a good title, which then did not play.
- **Cause:** The manifest was built from whatever the directory held.
- **Fix:** The build record has the hash of the manifest, and any difference causes a new encode. A new encode is
  compared with the sizes in its catalog file, and refused if a source has changed meanwhile.
- **Test:** `test_a_changed_work_directory_is_encoded_again`, `test_a_source_that_changes_during_its_encode_is_refused`.
- **Cost:** An encode that 0.2.0 left unpublished is repeated.
