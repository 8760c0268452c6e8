# A suspension reset a playing stock player

- **Finder:** a model developer, from the fix that lets a parked player keep its connection.
- **Symptom:** A deep drop ended the film of VLC, GStreamer or plain ffmpeg, although the capacity returned seconds later.
- **Cause:** A suspended stream was released on its relay. The step before a suspension also moved such a player to another relay, which resets it too.
- **Fix:** A player that cannot reconnect is not moved. Its relay gets the plan of a pause, and the log names that relay, as for a parked
  stream. The player makes no call, so the leader tries to resume it twice a second, at the clock that its buffered video has reached.
  A report with a running clock can precede the commit. The leader then repeats the commit, and releases the stream only if the relay lacks that plan.
- **Test:** `KeptConnectionTest.ASuspendedPlayerContinuesOnItsConnectionAfterATakeover` and `ARelayThatHasMissedASuspensionReleasesTheStream`;
  `test_playing_player_keeps_its_connection_through_a_suspension`.
- **Still open:** A real drop of 95% or more can look like a partition to the relay, which then resets its viewers; at 85% the tester saw no reset.
  We built a relay that never resets a stock player. All 10 players then finished intact, through a drop of the origins and through one of the relays.
  But when its relay was cut off from the origins, `ffmpeg -reconnect 1` got nothing for the 30 s of the test, instead of failing over in 1.6 s (one run each). The
  relay cannot tell the two players apart, so that was not kept. Delaying the reset was not tried.
  `test_player_keeps_its_connection_through_a_real_drop_of_its_origins` is an expected failure.
- **Cost:** Such a player waits 15 s for its own relay although another has room; see [the follow-up](kept-connection-corrupts-ffmpeg.md).
  No format changes; a leader of 0.2.0 closes the connection. Speed was not measured.
