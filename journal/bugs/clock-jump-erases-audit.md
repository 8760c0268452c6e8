# A clock jump deleted the audit record

**Finder.** The model tester of the store.

**Symptom.** After the leader's clock had been 32 days ahead for 4 s, queries returned none of the earlier
events.

**Cause.** The retention trusted one reading of the wall clock.

**Fix.** A segment expires only if it is also past the retention in the log's ledger time, which follows
monotonic clocks.

**Test.** `AuditArchiveTest.JumpOfOneClockDeletesNothing`.

**Cost.** Events are kept longer by the time for which the whole shard was stopped. The index stores a ledger
time.
