# A damaged or missing audit file hid events

**Finder.** The model tester of the store, and the model reviewer of the design.

**Symptom.** With one zeroed block of an index, about 700 of 3,000 queries got 200 without their event. A
deleted file was skipped silently.

**Cause.** Index entries had no checksum, so the binary search took the wrong half. Any missing file was taken
for the retention's work.

**Fix.** Index version 2 has a checksum in its summary and in each entry. A query that finds an index damaged,
missing or of version 1 rebuilds it from the batches. A missing `.log` file fails the query unless the
retention has removed it.

**Test.** `AuditArchiveTest.RebuildsAnIndexThatIsDamagedOrDeletedWhileItIsOpen`, `NamesADeletedFile`,
`UpgradesAnIndexOfVersion1`.

**Cost.** Entries have 20 bytes instead of 16. After the upgrade, a controller reads its archive once, two
segments a second, and queries are slow meanwhile.
