# A set-top viewer lost its stream after 9 s without any node

- **Finder:** the project's documents; the simulation excused it.
- **Symptom:** A viewer whose relay failed, and who then reached no controller for 9 s, got 404.
- **Cause:** A controller cannot tell that viewer from a vanished one, and ended the stream to release its reservation.
- **Fix:** Only the reservation needs to go. Unless the viewer has closed its last connection or never had one, the stream is
  parked for the 2 minutes for which the library repeats a call. A model tester found that a takeover in those 9 s still ended it, so a
  new leader also parks a stream that its relay has not reported.
- **Test:** `CutOffViewerTest.KeepsALiveViewerThatLosesItsRelayAndReachesNoController`;
  `test_player_continues_after_it_has_reached_no_node_for_long`.
- **Cost:** The returning viewer holds no floor. The history checker and the simulation's last check now count a stream that is parked
  with the cause `vanish` as released; the 15 s bound and the check that nothing is reserved are unchanged. A paused viewer has closed its
  connection, so it still loses its stream after 9 s without a heartbeat.
