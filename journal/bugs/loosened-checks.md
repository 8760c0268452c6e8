# Checks that had been loosened, or that excuse violations

- **Finder:** a model's review of [the relaxed tests](../relaxed-tests.md) and [those of 0.2.0](../relaxed-tests-0.2.0.md).
- **Symptom:** Each check below could let a broken promise pass.
- **Fix and test:** The last column. The verdicts are model-labelled, by the model that made the changes.
- **Cost:** None in the product.

| Check | Now |
|---|---|
| A failover, seek or resume above the shaper counted as P3 | Restored earlier: it is an overbooking, which nothing excuses (`CatchesAFailoverThatFitsAnOutdatedMeasurement`). It found [an inflated renewal](inflated-window-renews-proof.md) |
| Overlapping faults excuse time bounds | Right: every time bound assumes one failure, and no bound exists while, for example, all stores are down. Safety and recovery are checked |
| `poor` checked no target | Restored for the 15 s release, the log's gap and the admission outage. Stalls, failovers, renegotiations and suspensions are not promised there |
| Failover targets and the admission outage grow with the round trips | Kept. On `rural`, six access and backbone round trips alone take 0.48 s of the 0.5 s. P5's 3 s and the log's 1.5 s have no allowance |
| CI runs only 500 seeds, and old seeds draw other histories | Kept: 50,000 take three hours of CPU time, and any change of timing gives a seed another history. Each traced cause has its own deterministic test instead |
| The release bound was skipped in a run that cuts a relay off from a controller | Restored for every stream. Only the time within that partition is subtracted |
| The recovery check exempted all resources of nodes with a cache fill | Restored: they may hold only the fills' own rates and buffers. Shared links, which were not checked, are too |
| It allows a startup of 120 s, and 32 s for a quarantine | Kept: a startup at the floor rate is stated to the viewer and must begin within 10 s, and 32 s is the longest quarantine |
| It accepted every parked stream of a stock player | Restored: not if the player closed its connection, unless a fault came within the 15 s of its release. Every parked stream must also end after its retention, which seeds shorten to 50 s |
| Any `capacity_drop` change counted as a link's detection | Restored for a node's link, which the change must name. For a shared link, which can be known by another name, a change for a relay's egress no longer counts |
| `max_estimate_error` was 0 for an undeclared link | Restored: it takes the logged limit of the link with the same paths. It is still 0 if there is none |
| `max_measured_overcommit_s` is no violation in `bench` | Kept: there a busy host lowers `measured`, which by design sheds nothing. The simulation fails a seed at 2 s |
| A drained cached stream is timed from its last byte; planned moves are not timed | Right: P5 bounds an interruption, and those streams have none before that byte. Their stalls and frames are checked |
| Stalls within 3 s of a failure and of slow viewers are excused; rolled-back admissions are omitted | Right: P4 states the 3 s, a slow viewer causes its own stall, and no viewer hears of such an admission |
| Times after the run's end are sampled sparsely | Kept, for the checker's memory. The planner's tests compare all times with `ReferenceLedger` |
| A protected stream's backup has the floors plus 2 Mb/s | Right: at the floors alone a failover would overbook the backup, and the test asserts that refusal. [A failure after a drop](backups-after-a-drop.md) has a new scenario |
| No controller test ordered a change after the one that releases its capacity | Restored: `LogOrderTest` |
| A stream ahead of its fill had no time bound | Restored: 1.5 s of video within 2 s of the fill's arrival |
| The exact second of a viewer token's expiry | Restored: a token that expires in the present second is refused |
| The black-box test's gaps | Not changed. The history checker and the simulation cover each, but share code with the product's client |
| 7% of suspensions in a deep drop | Restored to 5% |
| A resume 5 s after a deep drop; a recovery probe of 0.25 s | Kept: the first asserts the documented time on both sides. The second was not examined again |
| A queue reply may be late by a power outage | Right: no node runs that could answer |
| The soak waited 200 s for an empty ledger | Restored to about 80 s for viewers' streams; only cache fills get 200 s. The soak was not run. It still sees the pool of only one relay, and each seed checks all pools |
| Below `byte_scale` 1, control traffic bypasses the testbed's shapers | Kept: it is not scaled, so it would take a multiple of its real share. Seeds and the `full_size` cases run at 1 |
| `power_loss` keeps the page cache, `fill_disk` gives `EFBIG`, `tcp_min_tso_segs` is set | Not changed. The first two need block devices, and the third is a documented requirement |
| Three fuzz assertions were removed | The one on schedules was restored earlier, for ladders that pass validation. Corrupt input has no defined values for the others. The four inputs without a target still have none |
| Tests skip without namespaces, the shared library or `schedstat` | Right: each states its reason, and `scripts/test` builds the library |
