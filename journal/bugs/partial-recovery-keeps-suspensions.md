# Viewers stayed suspended after a partial recovery

- **Finder:** the model tester of the last fixes.
- **Symptom:** The only origin was capped by 99.9% for 15 s, and then at a rate that carries every floor. Of 26 to 30 viewers, 7 to 18 were still suspended 60 s later, while 4 to 7 played the top rendition.
  The same cap at once suspends nobody.
- **Cause:** No stream is downgraded for a suspended one, and three kinds of change took the returning capacity first: resumes in the best rendition that fitted, fills of the top rendition,
  and cached viewers that left a stopped fill for the origin in their own rendition.
- **Fix:** Those changes, and upgrades, leave twice the floors of the suspended streams free (`ComputeRecoveryHeadroom`). With the floors only once, up to 7 of 30 stayed suspended for a minute
  at 1.3 to 2 times the floors, because a resume first sends the rest of a top-rendition interval and then fills its buffer.
  We did not force resumes and shed other streams for them: released floors hide load from the sum of floors, so two streams could suspend each other in turn.
- **Test:** `AfterDropTest.EveryViewerResumesIfAPartialRecoveryCarriesAllFloors`; both `PartialRecoveryTest.FloorsOfSuspendedViewersPrecede...`.
  The tester's script left nobody suspended in 6 of 7 runs. In the other, 1 of 26 viewers stayed suspended beside two of the top rendition; 40 runs of the planner alone did not repeat that.
- **Cost:** A resume gets a lower rendition, and an upgrade later, where a link lacks room for all suspended streams of the shard, even those that would not cross it.
  A limit within about 1.3 times the floors still resumes the last viewers only as the others' buffers fill; `ExpectedFailureEveryViewerResumesJustAboveTheFloors` shows that.
- **Several shards:** see [journal/bugs/other-shard-keeps-suspensions.md](other-shard-keeps-suspensions.md).

| Planner alone, 30 viewers; the limit in floors | 1.1 | 1.3 | 1.6 | 2 |
|---|---|---|---|---|
| Suspended 15 s after the recovery, before | 12 | 8 | 6 | 2 |
| After | 4 | 0 | 0 | 0 |
