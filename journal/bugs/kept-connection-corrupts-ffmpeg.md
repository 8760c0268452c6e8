# A kept connection corrupted or froze a player that does reconnect

- **Finder:** the model tester of the fix for suspended players.
- **Symptom:** `ffmpeg -reconnect 1 -rw_timeout` wrote HTTP chunk headers into its film after a suspension or a parking. Without a read timeout, it froze
  beside an idle relay. GStreamer got 404 after 15 s of suspension.
- **Cause:** Without `reconnects=1`, ffmpeg counts as unable to reconnect, so it kept its connection. When its reconnection timed out, it read that connection
  again, without decoding the chunks. A suspension had no time limit. GStreamer returns to the relay's URL, where the leader had released the stream at the close.
- **Fix:** Any locate call resets a kept connection, even if it is refused. So does a suspension of 15 s if the stream fits another relay. After the player's own
  close, the relay keeps the stream until the vanish timeout.
- **Test:** `KeptConnectionTest.ARefusedLocateResetsTheConnectionOfASuspendedPlayer` and the three after it.
  `test_suspended_player_keeps_its_connection_beside_an_idle_relay` is an expected failure.
- **Cost:** Plain ffmpeg has the same `User-Agent` as one that reconnects, so one of them must lose: after those 15 s the film of a player that cannot
  reconnect ends, also GStreamer's. It continues if no other relay has capacity. A reconnection that reaches no leader resets nothing.
