# The checker accepted a floor backup in any region

- **Finder:** a model's review of the checker; confirmed by the test.
- **Symptom:** A log that marked a backup as a floor backup passed, also in a region that must reserve whole schedules.
- **Cause:** The checker took `has_floor_backup` from the log.
- **Fix:** It counts the whole schedule unless the configured region has `min_relays_for_floor_backups` relays. It does not check that three of them were active, because the log does not state which nodes were down.
- **Test:** `CapacityCheckerTest.CountsOnlyTheFloorOfAFloorBackup`.
- **Cost:** None.
