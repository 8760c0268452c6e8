# A gap of over 10 s in one track ended the sync

- **Finder:** The model tester of the catalog.
- **Symptom:** The rest of that track of a transport stream was early by the gap.
- **Cause:** FFmpeg corrects each jump above `dts_delta_threshold` by itself.
- **Fix:** Every FFmpeg command disables that correction. AAC with a gap is encoded with silence instead of being
  copied.
- **Test:** `IrregularSourceTest.KeepsTheSyncAfterALongGapInOneTrack`.
- **Cost:** None known.
