# Viewers stay suspended after a partial recovery

Still open; no fix has been tried.

- **Finder:** the model tester of the last fixes.
- **Symptom:** The only origin was capped by 99.9% for 15 s, and then at a rate that carries every floor. Of 26 to 30 viewers, 7 to 18 were still suspended 60 s later, while 4 to 7 played the top rendition.
  The same cap at once suspends nobody.
- **Cause:** `Planner::ContinueStream` gives a resume the best rendition that fits, and no stream is downgraded for a suspended one.
- **Test:** `AfterDropTest.EveryViewerResumesIfAPartialRecoveryCarriesAllFloors`, an expected failure.
