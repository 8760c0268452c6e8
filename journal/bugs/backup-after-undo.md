# A backup just after the undo of a takedown omitted the title

- **Finder:** The model tester of upgrades.
- **Symptom:** `restore` could not undo an accidental removal of that title.
- **Cause:** The backup omitted titles whose record says that they are taken down, and that copy of the setting lags by
  0.25 s.
- **Fix:** The backup keeps the version with its mark. A restore publishes it again only into a store that was not lost,
  and in which the takedown is undone.
- **Test:** `RestoreTest.ABackupDuringATakedownUndoesARemovalOnlyAfterItsUndo`.
- **Cost:** None known.
