# Held pictures shifted the video, or ended early

- **Finder:** The new comparison with the source, and reading.
- **Symptom:** With a late start and an early end, the last picture was not held. A late start at 23.976 frames a second
  in Matroska shifted the video by 0.7% of the delay.
- **Cause:** A second `tpad` ignores the delay of the first, and `tpad` rounds each frame to the time base.
- **Fix:** One `tpad`, on a time base of microseconds, after a shift by exactly what it adds.
- **Test:** `HoldsBothTheFirstAndTheLastPicture`, `HoldsPicturesInSyncAtAnyGuessedFrameRate`.
- **Cost:** None known.
