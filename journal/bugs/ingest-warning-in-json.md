# A warning of `ingest` corrupted its JSON

- **Finder:** A run with a full origin on a small tmpfs.
- **Symptom:** "Only 2 of 3 origins stored title" was on standard output, also with `--json`.
- **Cause:** It used the default logger.
- **Fix:** It is reported like the other warnings, and the log goes to standard error.
- **Test:** `test_a_missing_replica_gives_a_warning_beside_valid_json`.
- **Cost:** None.
