# Plays were refused although other shards had the capacity

- **Finder:** the model testers of streams and of request histories.
- **Symptom:** A play with `max_wait_s` 0 was refused if it fitted only with other shards' spare. Just after another shard's ramp, plays that could wait for 30 s were refused too.
- **Cause:** Only a queued request made the other shards yield. The forecast of a wait counted the end of the shard's own startups, but not of the others'.
- **Fix:** A play that cannot be queued waits for the spare as for a probe, and its shard's notices request it. Notices go every 30 ms meanwhile, because a play can need
  several links in turn. They also state the share that startups will release, which the forecast counts.
- **Test:** `ShareDivisionTest.APlayThatCannotWaitGetsTheSpareOfAnotherShard` and `APlayIsQueuedForWhatTheStartupsOfAnotherShardWillRelease`.
- **Cost:** On a nearly full link of several shards, such a refusal can take 0.6 s. Two new fields of `ShareNotice`; a leader of 0.2.0 ignores the request.
