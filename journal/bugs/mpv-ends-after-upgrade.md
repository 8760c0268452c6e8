# After an upgrade, mpv took a relay crash for the end

- **Finder:** the model tester of the clients.
- **Symptom:** mpv exited with 0 at 30 of 50 s.
- **Cause:** mpv is told the first rendition's length, and libavformat does not reconnect at or past it. A longer length
  from the start would break its seeks, which read the tail.
- **Fix:** The relay states at least the current length. If the stream outgrows what a player was told, the relay resets
  the connection one byte before that length, and mpv reconnects and learns the new one.
- **Test:** `RelayCoreTest.APlayerReconnectsBeforeAnUpgradedStreamOutgrowsItsStatedLength`.
- **Cost:** One reconnection for each such upgrade, and the parameter `renews` of a relay URL, which is absent with
  `reconnects=0`.
