# A running `ingest` of an archive undid later commands

- **Finder:** The model tester of publications, after the first fixes.
- **Symptom:** It published again a title that was removed, replaced or renamed before the turn of its row.
- **Cause:** Each row read its baseline when its turn came.
- **Fix:** The command reads every title's state when it begins. A later command that answers `unchanged` still does not
  stop it: the two overlap, and the alternative is a write for each unchanged title.
- **Test:** `test_a_manifest_undoes_no_change_made_before_the_turn_of_a_row`.
- **Cost:** One more request for each title.
