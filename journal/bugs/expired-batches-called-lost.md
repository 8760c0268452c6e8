# After a disk's replacement, expired batches were reported as lost

**Finder.** The model tester of the disks.

**Symptom.** `missing_batches` listed what the other controller's retention had deleted.

**Cause.** The retention's boundary was only on the replaced disk.

**Fix.** A controller takes it from its peer, for the start of an archive that nobody can fill.

**Test.** `AuditRecorderTest.BatchesThatAPeersRetentionDeletedAreNotLost`.

**Cost.** A new field of `/v1/log/state`.
