# The standby of an upgrade from 0.1.1 did not become healthy

**Finder.** The model tester of the store's fixes. The fix of `journal/bugs/healthy-without-audit-archive.md` exposed it.

**Symptom.** If 0.1.1's retention had ever deleted a segment, or its leader trimmed the log while the standby restarted, the upgraded standby
failed `/healthz` until the leader was upgraded. The procedure waits for the standby first.

**Cause.** A controller read a peer's archive only after `/v1/log/state`, which 0.1.1 lacks. So a gap was neither fetched nor declared lost.

**Fix.** A peer that answers that route with 404 is asked for its batches.

**Test.** `AuditRecorderTest.StandbyCompletesItsArchiveFromAPeerWithoutTheStateRoute`.

**Cost.** Such a peer cannot say whether it has read the current log, as between two controllers of 0.1.1. Batches that its retention deleted
count as lost.
