# Upgraded controllers refused every play while the origins ran 0.2.0

- **Finder:** the model tester of the upgrade.
- **Symptom:** Every play got `no_capacity`, with "no measured capacity" on `site-0/uplink`.
- **Cause:** Only `proven_bps` confirms a shared link, and origins of 0.2.0 do not report it. Nor do its shards report `max_load_bps`.
- **Fix:** For such an origin, 96% of what its window carried counts as proven, which is the rule of 0.2.0. For such a shard, its peak load counts.
- **Test:** `PathProbeTest.OriginsOfRelease020ConfirmALinkWithoutProvenRates`.
- **Cost:** Until the origins are upgraded, a probe can overestimate a shared link as it did in 0.2.0.
