# Seeks and resumes failed while a site's origin was cut off from the leader

- **Finder:** the model tester of the recorded histories.
- **Symptom:** Each got 503 `node_unavailable` for as long as the partition lasted, although another origin was idle.
- **Cause:** Nothing probes the site link of such an origin, so no added load there can be logged. The planner still preferred the
  stream's own origin, each time.
- **Fix:** A new connection tries the origins that are up first (`NodeRanker::RankOrigins`). That came with the start bursts, before
  this bug had a test.
- **Test:** `ContinuationTest.ASeekOrAResumeLeavesAnUnreachableOrigin`.
- **Cost:** Not measured.
