# A removed shard's regions stayed in the layout

- **Finder:** the model tester of the shards' shares
- **Symptom:** If the controllers restarted within 1 s of a shard's removal, `status` listed its region's downlink as unmeasured for good.
- **Cause:** The new leader got that shard's last notice, and nothing made it forget the regions.
- **Fix:** The regions of a shard that is not configured expire 10 s after its last notice, like its shares.
- **Test:** `AddedNodeTest.TheRegionsOfAShardThatIsNotConfiguredExpireWithItsNotices`.
- **Cost:** None.
