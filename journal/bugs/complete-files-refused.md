# Complete MOV and MP4 files were refused as truncated

- **Finder:** The model tester of the catalog.
- **Symptom:** "It states 30.0 s but ends after 5.0 s".
- **Cause:** The file's duration includes timecode and chapter tracks.
- **Fix:** Only the durations of audio and video tracks count.
- **Test:** `IrregularSourceTest.AcceptsALongerTimecodeOrChapterTrack`.
- **Cost:** None known.
