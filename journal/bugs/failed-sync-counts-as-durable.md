# A repeated sync made lost audit batches count as durable

**Finder.** The model reviewer of the design, by reading.

**Symptom.** After a write-back error, the second `fdatasync` succeeded, and the log could be trimmed although
the disk lacked the batches.

**Cause.** Linux reports such an error once. The parent of a new archive directory was never synced either.

**Fix.** After a failure, the segment is written again and verified; what is lost becomes a gap, which is
fetched. The parent is synced too.

**Test.** `AuditArchiveTest.BatchesThatAFailedSyncLostBecomeAGap`.

**Cost.** None without an error.
