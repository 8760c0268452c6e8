# A nearly full store deleted events that no disk had

**Finder.** The project's documents recorded it.

**Symptom.** With every controller's disk full and the store at half of its quota, events were lost, and
queries omitted them with status 200.

**Cause.** A forced trim ignored what the archive had, and a gap that nobody could fill was only counted.

**Fix.** A controller trims only batches that its own disk has synced. A query lists lost batches in
`missing_batches`, and `events` warns of them. Events that were trimmed with one copy while the other
controller was down are still lost with that disk, which is a second failure; keeping them would let one dead
controller stop all admissions.

An experiment compared both on real processes: a quota of 24 MiB, the standby stopped, and about 600 plays and stops a second. One run each:

| Build | Result |
|---|---|
| With the forced trim | The database levelled off at 18 MB, and all 95,000 plays of 150 s were admitted |
| Without it | The store was full after about 92 s. Every play then got 503, and so did a `takedown` |

A full store logs no failover either, so one failure would break the promises to admitted viewers. Refusing only new plays at half of the quota was not built: it turns
one failure into an outage, and only postpones the choice, since an idle log grew by 1.6 kB a second. A complete fix needs a third disk for the archive, such as an origin's.

**Test.** `AuditRecorderTest.NearlyFullStoreKeepsBatchesThatNoDiskHas`,
`test_query_names_the_batches_that_every_disk_has_lost`; `BatchesOfAForcedTrimSurviveTheLossOfOneDisk` is an expected failure.

**Cost.** If every controller of a shard has a full disk until the store reaches its quota, no shard decides
anything until one has room.
