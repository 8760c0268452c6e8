# The log's replay needed title files

**Finder:** The model testers of the store, the operator's tools and the catalog, and the model design review.

**Symptom:** After a title version was deleted, or while its origins were down, a standby stopped at the first
record of a stream of that version. It logged nothing and never took over, so the shard stayed without a
leader across restarts. With one silent origin, a controller with an empty disk waited 5 s for each of many
titles.

**Cause:** `ShardState::ReplayBatch` refused a batch that named a version absent from the registry, and the
follower retried it without a limit. Downloads chose their sources at random and remembered no failure.
Controllers did not sync their cache.

**Fix:** The replay never fails for a title. A stream that the planner has keeps its version. Any other stays
in `UnloadedStreamTable` as its newest record, and enters the planner when the version loads. A takeover waits
until 7 s after a version was first missed. The new leader then ends such streams with the cause
`title_unavailable`, and closes their links until each relay has executed the release or is down, because
their rates are unknown. Keeping them in the leader was rejected: without the stored schedules no ledger can
account for them. `Follower::CheckReplay` gives `/healthz` and the log the reason of a stopped replay.
`VersionLoader` skips a silent origin and retries on its own thread. The cache is synced, so that a power loss
ends no stream. Events carry the title's ID, which they lost when the version was erased.

**Test:** `tests/controller/core/unloaded_title_test.cc`; `tests/integration/test_unloaded_titles.py`. The tester's script
`catalog/paused_viewer_of_deleted_version` replaces a title by a shorter one, which `ingest` now refuses, so it needs
`--allow-shorter` in that step. With that, it reports correct behavior.

**Cost:** Log format version 3. A takeover can take 7 s if a version has just gone missing. A controller syncs
each title that it caches, and each silent origin still costs one timeout at a start with an empty disk;
neither was measured at 60,000 titles.
