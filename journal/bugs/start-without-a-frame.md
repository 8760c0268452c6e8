# Playback started before its first frame was complete

- **Finder:** the model tester of the data path.
- **Symptom:** A start at a keyframe larger than half of the buffer reported up to 18 stalls.
- **Cause:** Half of the buffer counted as the start lead even without a whole frame.
- **Fix:** It counts only with the frame that is due.
- **Test:** `ClientCoreTest.HalfOfTheBufferWithoutAWholeFrameDoesNotStartPlayback`.
- **Cost:** None.
