# The cost of planning with windows

**Problem.** [The next target](next-target.md) has 10,000 plays a second beside a million streams, so the leader's core thread can spend about 50 µs on a play.
`CacheIndex::FindUsableFill` was the largest item of its profile on separate machines. A play called it for about a dozen relays, and again for two rankings of its backup.

## Where the time goes

`perf record` of `wavelength plan` on the next target: 1,014,322 plays in 400 s. One run of each build, on one core of a saturated machine. `plan` has no ledger worker, so a play includes the ledger's update, which a leader mostly defers.
The plays before the first bottleneck are planned twice. The figures are CPU seconds, and the indented rows overlap the others.

| Part | Before | After |
|---|---|---|
| All | 182 | 172 |
| `AdmitStream` | 51, or 51 µs a play | 45, or 44 µs a play |
| `RunMaintenance`, three quarters of it `RepairPaths` | 48 | 47 |
| Seeks; the selection of streams to replan | 7; 7 | 7; 9 |
| `SumPlayedRate`, which only `plan` has | 44 | 42 |
| — `FindUsableFill` | 34 | 22 |
| — `RankRelays`; `RankBackupRelays` | 14; 14 | 10; 10 |
| — `RasterizeHop` | 7 | 8 |
| — `CacheOccupancy` | 1.8 | 0.7 |

| Change | `AdmitStream` |
|---|---|
| A steady window that covers the stream's buffer is accepted without a search. A fill's lag is stored, a copy has its fills by rendition, and backups are ranked once. These were not measured separately | 47 µs |
| The relays are sorted before their copies are tested, and a window's head is searched from its start | 44 µs |

A copy's sizes are now summed once for all candidate relays. The 15% that an earlier profile showed for that came from a build at `-O1`.

A first test for completion assumed that a window is steady before it is complete. One that never becomes steady completes up to a step earlier, and that alone changed the refusals of this run from 3,985 to 568. So differences of 0.3% between builds say nothing here.

## What stands in the way

No part of a play exceeds a quarter of it. The windows of a release are not steady while its plays arrive, so those still take the exact test. `RepairPaths` takes 9% of a core, because it scans the streams and checks every user of a relay again after any change of a fill there.
A list of each copy's users would remove most of that, and was not built.
