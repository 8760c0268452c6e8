# A play at the viewer's limit ended a parked stream that was in use

- **Finder:** a model tester, by reading.
- **Symptom:** A viewer had an abandoned parked stream and a paused player. A further play could end the player's stream.
- **Cause:** The parked stream with the lowest ID was ended.
- **Fix:** The order is: no connection, a player that has left, the earliest parking.
- **Test:** `KeptConnectionTest.APlayAtTheLimitEndsAParkedStreamWithoutAConnectionFirst` and `APlayAtTheLimitEndsTheStreamThatWasParkedFirst`.
- **Cost:** None. If the viewer's only parked stream has a connection, it still ends, as documented.
