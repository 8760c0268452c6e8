# A repeated rename succeeded although no origin had stored it

**Finder.** The developer of the store, by reading; then reproduced.

**Symptom.** A rename failed because no origin ran. Its repetition printed `unchanged` and exited with 0, so a loss of the store could undo a
confirmed rename.

**Cause.** Only a request that changed the record sent it to the origins.

**Fix.** A confirmation, which each `ingest` sends that finds a field as it states it, also sends the record, and fails unless an origin stores it.

**Test.** `test_repeated_rename_fails_until_an_origin_has_stored_it`.

**Cost.** One more read of the store, and one request to each holder, for each unchanged title; not measured. A silent holder delays it by 2 s.
