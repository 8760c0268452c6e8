# A viewer that left a relay without controllers kept its reservation

- **Finder:** the project's documents.
- **Symptom:** The reservation stayed for as long as the relay was cut off from the controllers.
- **Cause:** The leader must assume that such a relay still serves its viewers, and the relay's reports had no other path.
- **Fix:** After 4 s without a command, a relay lists its streams without a viewer in the messages that its peers already forward for
  a drop. The leader releases a stream only within 0.5 s of such a report, so a viewer that returns to that relay is safe. A list of
  changes was rejected: a new leader would not know the state to which they apply. A model tester found that a delayed report restarted the
  9 s at a takeover, so the leader now takes over the logged silence before such a report can end it.
- **Test:** `CutOffViewerTest`, `ViewerlessStreamsTest`, `test_viewer_that_leaves_a_relay_without_controllers_is_released`.
- **Cost:** Up to 128 reports every 100 ms to each of four peers, so a relay with over 6,000 such streams needs over 5 s to list them all.
  A relay of 0.2.0 sends none. Any holder of the probe key can forge one, given a stream's ID, while that stream's relay is cut off.
