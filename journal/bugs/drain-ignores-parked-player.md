# A drain ignored the connection of a parked stock player

- **Finder:** a model developer, from the fix that lets a parked player keep its connection.
- **Symptom:** `wavelength drain` returned while VLC, GStreamer or plain ffmpeg was parked on the relay. The restart then ended its film.
- **Cause:** A node's `stream_count` counted reservations, and a parked stream has none.
- **Fix:** It also counts the connections that parked and suspended players keep there. A leader that has not heard the relay counts each
  one that the log names, until the relay is down.
- **Test:** `KeptConnectionTest.ARelayCountsAParkedPlayerUntilItsConnectionEnds` and the two after it;
  `test_drain_waits_for_the_connection_of_a_parked_player`.
- **Cost:** A forgotten paused player can hold up a drain for the 3 hours of its retention, unless the operator ends its stream. Speed was not measured.
