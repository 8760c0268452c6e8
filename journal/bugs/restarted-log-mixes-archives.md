# A restarted log was archived together with the lost one

**Finder.** The model tester of the store, and the model reviewer of the design.

**Symptom.** After a loss of the store, `events` printed the old log's events as the newest, and the size
limit deleted the new ones.

**Cause.** A new log was recognized only by a batch with an archived sequence number and a later time.

**Fix.** Each log has a random ID in the store, and an archive with another ID is set aside before the first
batch. A batch with an archived sequence number is compared with the archived one. A controller fetches
nothing from a peer that has not read the log yet.

**Test.** `AuditArchiveTest.KeepsTheArchiveOfALogWithAnotherId`, `DetectsAReplacedLogWhoseClockIsEarlier`.

**Cost.** A new key for each shard, and a file in the archive.
