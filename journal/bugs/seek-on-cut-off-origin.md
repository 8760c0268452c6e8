# A seek got 503 while its origin was cut off from only the leader

- **Finder:** the project's documents.
- **Symptom:** With full origins, such a seek got `node_unavailable` for as long as the partition lasted.
- **Cause:** No load can be added on an origin that cannot report a drop. The planner kept choosing a plan that fitted the origin's limit but added load,
  and that plan never entered the log. It never reached the cheaper plans, of which the floor adds nothing.
- **Fix:** Once the origin has been unreachable for longer than a failed one takes to be down, a seek, resume or reconnection considers only plans that can be logged at once.
  Before that it still waits, because a failure frees the backup origin for a better plan.
- **Test:** `SilentOriginSeekTest.SeeksOnFullOriginsSucceedWhileOneIsCutOffFromTheLeader`.
- **Cost:** Such a seek can start at the lowest rendition and the floor rate. Speed was not measured.
