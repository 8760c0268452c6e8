# Video after a restart of the timestamps was dropped

- **Finder:** The model tester of the catalog.
- **Symptom:** An FLV recording of two parts had 201 of 400 frames.
- **Cause:** Only transport and program streams were joined at a backward jump.
- **Fix:** Every format is.
- **Test:** `IrregularSourceTest.JoinsAnFlvRecordingWhoseTimestampsRestart`.
- **Cost:** None known.
