# Valid transport and program streams were refused

- **Finder:** The model tester of the catalog.
- **Symptom:** Video that began after 11 s was not found, and parts with LPCM could not be joined.
- **Cause:** FFmpeg examines only the start of a file, and plain MPEG-TS cannot carry LPCM.
- **Fix:** If a track begins late, every command examines the file up to it, for at most 1 GiB. The joined file has the
  source's container.
- **Test:** `FindsTracksThatBeginAfterThePartThatFfmpegExamines`, `JoinsRecordingsWithLinearPcm`.
- **Cost:** Such a file is probed twice, and FFmpeg holds the examined part in memory.
