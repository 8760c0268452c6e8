# Other shards took the capacity that backups and cache fills waited for

- **Finder:** a model's review of the shares; confirmed by the tests.
- **Symptom:** A shard refused plays on an origin because its streams lacked backups, or a fill waited. Another shard kept admitting plays there.
- **Cause:** A share notice announced only streams that waited for an upgrade or to continue.
- **Fix:** It announces both other reasons too.
- **Test:** `ShareDivisionTest.StreamsThatAwaitBackupsPrecedePlaysOfAnotherShard`, `ShareDivisionTest.AWaitingCacheFillPrecedesPlaysOfAnotherShard`.
- **Cost:** Every shard refuses or queues plays on that link meanwhile, as a single shard does.
