# A client of 0.1.1 stalls past 3 s after a relay falls silent (open)

- **Finder:** the project's audit on real networks.
- **Symptom:** On `rural`, with 150 viewers that each seek every 4 s, one stall in each of two runs ended 3.5 s or more after the
  isolation. A run with 90 viewers that rarely seek had no stall.
- **Cause:** In the traced case, the client located while it still played, and stalled 0.19 s before the new relay's first bytes.
  That client then closes the connection and locates again, whatever the response says, which took 1.85 s.
- **Attempt:** We read that client for a reply that avoids the second connection. Only a restart that the controller plans at the first
  locate does, and [that had been tried](../lossy-access-paths.md) without a gain: the controller cannot know which clients will stall. The
  library has kept its connection since 0.2.0. We then gave each play without `awaits_burst`, which marks that client, 1 s more guard margin, so that it would not
  stall. In alternating runs of the test, the last stall ended 4.8, 5.3 and 6.5 s after the isolation without that, and 9.3, 2.9 and 9.6 s with it. The machine was
  overloaded, so these runs are weak evidence. They show no gain for a longer startup of every such client, so the change was not kept.
- **Test:** `test_old_client_failover.py`, an expected failure that needs that release's executable.
