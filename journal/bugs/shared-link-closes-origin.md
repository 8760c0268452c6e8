# One region's lowered link closed an origin to all regions

- **Finder:** the model tester who rechecked the core's fixes.
- **Symptom:** After a cap of the link from one origin to one region, 30 of 30 plays in another region of the shard got `no_backup`, with the origins 5% and 0% reserved.
- **Cause:** A stream without a backup origin closed its own origin if another origin's egress could carry it. That ignored the shared link that lacked the capacity, so the closure lasted until those streams ended.
- **Fix:** If the link with the least free capacity on the way from a possible backup origin is a shared link, that link is closed instead. Nothing is closed for a path that could not carry the stream when empty.
  A premiere's waiting fills had the same fault: in a planner test, 5 of 10 plays in another region were refused. If they lack only shared links, they now close their region's shared links instead of the origins.
- **Test:** `ShareRequestTest.BackupThatARegionsLinkExcludesClosesNoOtherRegion`, `ShareRequestTest.FillThatARegionsLinkExcludesClosesNoOtherRegion`.
- **Cost:** If the other origin's egress lacks capacity too, plays of other regions can take it until the shared link has more free capacity than it. Speed was not measured.
