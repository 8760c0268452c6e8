# A viewer was reset when it read again

- **Finder:** the model tester of the clients.
- **Symptom:** With a 20 or 60 ms round trip, up to half of the viewers that read again after 5 s got a TCP reset.
- **Cause:** The relay counted silence from the last acknowledged byte. In the round trip after the window opened, the
  whole pause counted as silence. A slow reader whose window stayed closed for 3.8 s met the same.
- **Fix:** Silence counts from the host's last segment at the time when the window was last closed.
- **Test:** `BlockedViewerTest.APauseIsNoSilenceWhileTheFirstBytesAfterItAreInFlight`.
- **Cost:** None.
