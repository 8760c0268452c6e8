# Viewers stalled at the end of a busy scene

- **Finder:** the model tester of the data plane.
- **Symptom:** With 2 s of 10 Mb/s before a quiet scene and a 1 MiB buffer, half of the viewers stalled, with no fault.
- **Cause:** The relay takes the time in which the schedule sends the next half buffer for its guard time. Before a
  quiet scene or the title's end, that is 4 s while the true one is 0.5 s, so it wrote in 960 ms steps.
- **Fix:** The schedule alone cannot show this: a near-straight schedule may pass just above its lower bound. So the
  planner compares it with the keyframe table's bound of the decoded bytes, and the plan lists the scenes whose guard
  time is under 2.5 s and overestimated by over a third. The relay shortens its steps one step before them. Changing the
  stored schedules would not have helped published titles.
- **Test:** `BusyScenesTest`, `BusyScenePlanTest` and `RelayCoreTest.WritesABusySceneInShortSteps`.
- **Cost:** One new field, `StreamPlan.busy_scenes`; the bug remains while either the leader or the relay is older. A
  scan of the keyframe table on a leader's first plan of each stored schedule, a cache of at most 2 million entries, and
  more writes in those scenes. Not measured.
