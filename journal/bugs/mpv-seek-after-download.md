# mpv exited at a backward seek after its download had completed

- **Finder:** the model tester of the clients.
- **Symptom:** 9 s after mpv had received the last byte, each `Range` got 410, and mpv exited with 0. A pause in a film's last minutes was enough.
- **Cause:** A completed response counted as a player that has left, so its stream was ended.
- **Fix:** If a stock player that can reconnect has been sent the last byte, its stream is parked instead. Requiring the acknowledgement did
  not work: mpv closes the connection before the relay polls it.
- **Test:** `OffsetSeekTest.ContinuesLongAfterThePlayerHasReceivedTheLastByte`.
- **Cost:** Each such playback leaves a parked stream for 3 hours, without a reservation. A relay that is cut off from the controllers reports no offset,
  so the stream still ends then.
