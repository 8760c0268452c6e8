# A nearly full store deleted events that no disk had

**Finder.** The project's documents recorded it.

**Symptom.** With every controller's disk full and the store at half of its quota, events were lost, and
queries omitted them with status 200.

**Cause.** A forced trim ignored what the archive had, and a gap that nobody could fill was only counted.

**Fix.** A controller trims only batches that its own disk has synced. A query lists lost batches in
`missing_batches`, and `events` warns of them. Events that were trimmed with one copy while the other
controller was down are still lost with that disk, which is a second failure; keeping them would let one dead
controller stop all admissions.

**Test.** `AuditRecorderTest.NearlyFullStoreKeepsBatchesThatNoDiskHas`,
`test_query_names_the_batches_that_every_disk_has_lost`; `BatchesOfAForcedTrimSurviveTheLossOfOneDisk` is an expected failure.

**Cost.** If every controller of a shard has a full disk until the store reaches its quota, no shard decides
anything until one has room.
