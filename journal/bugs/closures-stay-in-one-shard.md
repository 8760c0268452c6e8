# Other shards took the capacity that backups and cache fills waited for

- **Finder:** a model's review of the shares; confirmed by the tests.
- **Symptom:** A shard refused plays on an origin because its streams lacked backups, or a fill waited. Another shard kept admitting plays there.
- **Cause:** A share notice announced only streams that waited for an upgrade or to continue.
- **Fix:** It also announces the link whose own capacity a fill lacks, and an origin whose own link is all that a backup lacks. The first version announced every such closure, and a model tester
  found that a cap of one region's link then refused all 30 plays of another shard's region, with the origins 5% used. A closure covers origins that are not the bottleneck.
- **Test:** `ShareDivisionTest.StreamsThatAwaitBackupsPrecedePlaysOfAnotherShard`, `ShareDivisionTest.AWaitingCacheFillPrecedesPlaysOfAnotherShard`; for the regression, `tests/admission/share_request_test.cc`.
- **Cost:** Every shard refuses or queues plays on that link meanwhile, as a single shard does.
