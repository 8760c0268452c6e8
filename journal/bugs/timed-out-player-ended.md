# A paused stock player lost its stream when its relay was cut off from the viewers

- **Finder:** the model tester of the players.
- **Symptom:** The player's reconnection got 410.
- **Cause:** The relay reported a viewer whose host did not answer like one that had closed its connection, so the stream ended.
- **Fix:** The report tells them apart, also when the kernel ends the connection. After a timeout the stream is parked.
- **Test:** `RelayCoreTest.TellsATimeoutOfAViewerFromAClose`, `ParkedStreamTest.RemainsAfterItsConnectionHasTimedOut`,
  `test_paused_player_continues_after_a_partition_of_its_relay`.
- **Cost:** A field of `StreamReport`. A stock player that loses power leaves a parked stream for 3 hours.
