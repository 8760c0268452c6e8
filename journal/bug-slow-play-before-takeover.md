# Decisions paused for 2.06 s on `poor`

- **Finder:** seed 4004375 of the simulation.
- **Symptom:** No viewer got a decision for 2.06 s after a play, where 1.96 s is allowed.
- **Cause:** The play took 0.37 s to reach the leader, and was not logged in the next 0.6 s. The leader was then paused. The standby took over after 0.78 s, and decided that play 0.1 s later.
  Why the first leader had not logged it was not traced.
- **Not fixed:** The takeover kept its bound of 1.5 s. The check adds the play's own delays on a lossy network, and counting from the fault instead would weaken it.
- **Test:** `test_decisions_resume_in_time_after_a_slow_play` is expected to fail.
