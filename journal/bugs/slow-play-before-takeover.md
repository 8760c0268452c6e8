# Decisions paused for 1.7 to 2.2 s after a slow play

- **Finder:** seeds 4004375, 4031218, 20002707 and 20006681 of the simulation. Seed 31006570 looks the same, but was not traced in full.
- **Symptom:** No viewer got a decision for 1.73 to 2.20 s after a play. The bound is 1.5 s plus a play's round trips.
- **Cause:** Three delays add up. The play took 0.3 to 0.8 s to reach its leader. It then waited there for up to 0.6 s, for a probe or, in 4004375, for the confirmation of its plan.
  The leader failed before it had answered. From that failure, the next decision took 0.84 to 1.1 s, so the takeover kept its bound.
  [The wait for a probe](../decision-pauses.md) leaves room for a takeover, but none for lost packets before it.
- **Tried:** A wait of 0.3 s for a probe. The two seeds that failed on that build then passed. But in 150 seeds without faults, 1,585 plays were queued instead of 1,142, and 6,606 were
  admitted instead of 6,663. That costs every cluster more than a rare late answer does, and a further lost packet would still exceed the bound.
- **Not fixed:** The leader cannot know a play's age unless the client states it. Counting from the fault instead would weaken the check.
- **Test:** `test_decisions_resume_in_time_after_a_slow_play` is expected to fail.
