# One shard's new plays took the capacity that another's viewers waited for

- **Finder:** the model tester of request histories.
- **Symptom:** After a drop had ended, 62 of 96 viewers of one shard stayed downgraded while another shard admitted 43 plays. Without a fault, 58 later plays overtook the other shard's queue.
- **Cause:** Closures and the order of the queue were local to a shard, and a notice stated only what was reserved.
- **Fix:** A notice states whether admitted streams wait for the link, and the age of the oldest queued request. Other shards then admit nobody, or no request that is over 1 s
  younger, and keep an eighth of their usual weight in the spare. A donation also no longer starts the 15 s hold-down of upgrades, which would now close the link for all.
- **Test:** `ShareDivisionTest.AQueuedPlayPrecedes...` and `ViewersThatADropHasAffected...`.
- **Cost:** A shard refuses or queues plays for another's sake. Plays can overtake another shard's request by 1 s plus an exchange.
