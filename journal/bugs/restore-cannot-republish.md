# After one recovery, `restore` no longer undid a removal

- **Finder:** The model tester of the operator's procedures.
- **Symptom:** A backup of the restored store gave `withdrawn` instead of `republished`.
- **Cause:** It had the same revisions as a backup of the lost store.
- **Fix:** A backup raises the revision of an unchanged restored record by 1. An ID of the store was rejected, because
  stores that 0.2.0 has restored have none.
  At first a live restore adopted that revision, so it worked only once; a later model tester found that.
- **Test:** `RestoreTest.ABackupOfARestoredStoreUndoesARemoval`.
- **Cost:** None known.
