# A rolling upgrade refused plays for 1.5 s on idle links

- **Finder:** the model tester of upgrades.
- **Symptom:** When an upgraded controller first led shard 1, shard 0 refused 5 or 6 plays with `no_capacity` on `all/backbone`, for the reason `share_exchange`.
- **Cause:** That link is new to shard 1, whose streams load it before it has a share. Shard 0 took a load above the share for an overcommitment, and closed the link.
  A new `[[link]]` or a first `cap` did the same.
- **Fix:** A notice says whether its shard awaits its share. The others then close the link only if all shards' loads exceed it.
- **Test:** `ShareDivisionTest.AShardThatAwaitsItsFirstShareClosesNoLinkWithRoom`.
- **Cost:** A new field of `ShareNotice`, which origins of 0.2.0 pass on.
