# `ingest` and `restore` returned before their titles were playable

- **Finder:** The model tester of the catalog.
- **Symptom:** `ingest` exited with 0 although the leader could not load the version. After a restore of 4,501 titles,
  plays got 404 for over 5 s.
- **Cause:** The refresh ran one step of 0.5 s, always answered 204, and its result was ignored.
- **Fix:** The refresh route compares the registry with the record, or reports that records remain. A change is
  confirmed once each running leader has it; a restore also waits for the standbys. After 15 s without progress the
  command fails.
- **Test:** `APublicationFailsUntilTheLeaderHasLoadedIt`, `RestoreTest.ReturnsOnceEveryControllerHasLoadedTheTitles`.
- **Cost:** `ingest` fails while any shard's leader cannot load the title, and `restore` takes as long as the load.
