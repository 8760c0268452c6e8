# Upgraded controllers refused every play while the origins ran 0.2.0

- **Finder:** the model tester of the upgrade.
- **Symptom:** Every play got `no_capacity`, with "no measured capacity" on `site-0/uplink`.
- **Cause:** Only `proven_bps` confirms a shared link, and origins of 0.2.0 do not report it. Nor do its shards report `max_load_bps`.
- **Fix:** For such an origin, 96% of what its window carried counts as proven, which is the rule of 0.2.0. For such a shard, its peak load counts.
- **Test:** `PathProbeTest.OriginsOfRelease020ConfirmALinkWithoutProvenRates`.
- **Cost:** Until the origins are upgraded, a probe can overestimate a shared link as it did in 0.2.0.

## The overestimate (open)

`PathProbeTest.ExpectedFailureADrainingQueue...` shows it: after one probe whose windows a draining queue inflates by half, a link of 100 Mb/s is measured at 140. With proofs it stays at 97.

No bound follows from one report. An origin of 0.2.0 does not say how many of its window's bytes were sent earlier, so a faster link and a draining queue give the same rate.

We tried the lower of each path's last two windows. That test then measures 93 Mb/s, but two inflated windows in a row still count. With every simulated origin treated as one of 0.2.0, 300 seeds passed both with and without it,
and 100 runs of a small full backbone admitted 1,850 plays instead of 2,039. It was not kept: it refuses 9% of the plays for the whole upgrade, and is no bound either.
