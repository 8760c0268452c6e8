# A shard whose share was below one stream refused every play

- **Finder:** the model testers of request histories and of streams.
- **Symptom:** On a half-free link, 40 of 40 plays of an idle shard were refused and none was queued, while another shard was admitted five more.
- **Cause:** The test whether a request could fit the empty link took the shard's share for the link, and the forecast of a wait counted only the shard's own streams. A refusal
  asks the other shards for nothing.
- **Fix:** Both now count what the other shards hold: their spare at once, and their streams as if they lasted as long as the requested title. The queued request then makes them
  [yield](shards-ignore-waiting-viewers.md). The first 20 Mb/s of spare for each shard are also divided equally, so that an idle shard seldom has to queue.
  A cache fill still counts only its shard's share.
- **Test:** `ShareDivisionTest.AShardWithoutStreamsQueuesForALinkThatAnotherHasFilled` and `AnIdleShardGetsHalfOfASmallSpare`.
- **Cost:** Such a play waits for over 1 s.
