# The client stalled or started late between distant frames

- **Finder:** the model tester of the data path.
- **Symptom:** With one slide every 30 s, a resume stalled for 4 s, and a play started 3 to 6 s late in a loop of
  reconnections.
- **Cause:** The client took the last complete frame's time plus the mean frame interval for the end of its video.
- **Fix:** The parser reports the decode time of the incomplete frame, and the video lasts until then.
  A schedule that stands still also gets keepalives, without which a small buffer made the client fail over in a loop.
- **Test:** `RelayCoreTest.SendsKeepalivesWhileTheScheduleStandsStill` and `ClientCoreTest.PlaysAndResumesWhileTheNextFrameIsSecondsAway`.
- **Cost:** None.
