# Stopped fills never restarted if a link recovered in small steps

- **Finder:** the model developer of [the earlier fix](stopped-fills-never-restart.md), by reading; confirmed by the tests.
- **Symptom:** With steps below a stopped fill's rate, the fill stayed stopped. Its viewers took the origin one by one, and the others stayed suspended or in the lowest rendition.
- **Cause:** A resume waited only for a fill that fitted already, and an upgrade for none. So each step was taken before the next one came.
- **Fix:** The first stopped fill that waits for a link keeps its rate free there (`CachePolicy::ReserveRestart`). Resumes in the lowest rendition yield only to a fill of that rendition.
- **Test:** both `PartialRecoveryTest.StoppedFillsOfThe...RestartIfTheLinkRecoversInSmallSteps`.
- **Cost:** Less than one fill's rate of a link can stay idle while that fill waits.
