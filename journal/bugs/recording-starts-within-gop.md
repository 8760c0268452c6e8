# A recording that began within a GOP had late subtitles

- **Finder:** The model tester of the catalog.
- **Symptom:** The first picture was not held, so each cue was 2.6 s late.
- **Cause:** The video's start was that of its first packet.
- **Fix:** It is that of the first keyframe, and for an encode that of the first decoded picture.
- **Test:** `IrregularSourceTest.HoldsTheFirstPictureOfARecordingThatStartsWithinAGop`.
- **Cost:** One more short run of FFmpeg.
