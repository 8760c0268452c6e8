# A shard admitted plays while another exceeded the link's cap

- **Finder:** the model tester of the ledger.
- **Symptom:** While a shard without a leader held 45 Mb/s of an origin with a cap of 40 Mb/s, another shard admitted five plays.
- **Cause:** The other shards' loads were compared with their shares of the limit before the cap.
- **Fix:** They are compared with their shares of the capped limit, so the link is closed as after a drop.
- **Test:** `ShareDivisionTest.ACapThatAShardWithoutALeaderExceedsAdmitsNobody`.
- **Cost:** None. Seeks and resumes may still use their own shard's share of the cap meanwhile, which overbooks no real capacity.
