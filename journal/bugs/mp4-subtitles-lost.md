# Subtitles of MP4 files were lost without a warning

**Finder.** The model tester of the pages and media.

**Symptom.** The cues of a fragmented file had no duration, and a TTML track was omitted silently.

**Cause.** FFmpeg states no duration for those cues, and calls TTML data.

**Fix.** Such a cue ends with the track's next packet, and TTML gives the warning of an omitted track.

**Test.** `EditedSourceTest.TheSubtitlesOfAnMp4FileAreKeptOrReported`.

**Cost.** None.
