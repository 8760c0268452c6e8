# A removed shard kept its shares of the origins

- **Finder:** the model tester of the operator's tools.
- **Symptom:** After the removal of one of two shards, each origin's limit stayed at half of its link.
- **Cause:** Only a shard's own leader could give its share away.
- **Fix:** Once a shard that the configuration lacks has been silent for 10 s, shard 0 records what no remaining shard holds as its donation, and its last notices stop counting.
  The silence protects a shard that only a newer configuration has. A shard that returns debits the donation.
- **Test:** `ShareDivisionTest.TheOnlyRemainingShard...`, `TwoRemainingShards...` and `ARunningShardKeepsItsShare...`.
- **Cost:** A single shard that once had others keeps sending notices.
