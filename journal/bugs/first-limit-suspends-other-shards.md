# A link's first limit suspended the streams of every shard but shard 0

- **Finder:** the model testers of the operator's tools and of the upgrade.
- **Symptom:** A `cap`, a new `[[link]]`, new sites, or the new implicit link `all/backbone` after an upgrade suspended every stream of shard 1 on idle links.
- **Cause:** Shard 0 starts with all of a link, and shares were exchanged only once the link had a limit. So the first limit applied a share of 0 to existing streams.
- **Fix:** The record has `awaits_share` until the share covers the shard's streams. Meanwhile they are shed only if they exceed what the other shards' streams leave, and only the
  shard's own share takes new load. Notices are also sent for links without a limit. A shard 0 that lacks the link adopts it, and so donates; if it runs 0.2.0, which cannot,
  the other shard records a transfer of the whole link, which shard 0 debits after its upgrade.
- **Test:** `ShareDivisionTest.ANewLinkChangesNoStream...`, `AFirstCapShedsOnly...` and `AShardAdmitsOnALinkThat...`.
- **Cost:** More notices: one for each link that spans shards, with its members. `SharedLinkRecord` has a new field.
