# A read-only disk with the only current log is outvoted by an old and a lagging one

Still open.

- **Finder:** the model tester of the last fixes.
- **Symptom:** One member was stopped while the others confirmed 20 writes. After a power loss, one of those had an old disk, and the other's was read-only for 12 s. All 20 were lost, with no report.
- **Cause:** A member that fails to start three times ranks last, so the other two form a quorum without its log. It rejoins later, and discards that log.
- **Why it stays:** The supervisors see the same logs when only the read-only disk has failed, and its last entries were never confirmed. Waiting for it would therefore stop the store after
  [a single bad disk](full-store-blocks-restart.md). No code was tried.
- **Test:** `test_read_only_disk_beside_an_old_one_keeps_confirmed_writes`, an expected failure.
