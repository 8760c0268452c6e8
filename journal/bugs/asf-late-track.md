# A complete WMV file with a late track was refused as truncated

**Finder.** The model tester of the pages and media.

**Symptom.** "It states 15.5 s but ends after 14.0 s".

**Cause.** FFmpeg adds the latest start of a track to the file's duration.

**Fix.** The checks use the streams' duration.

**Test.** `TrackSpanTest.AnAsfFileWithALateTrackIsComplete`.

**Cost.** None.
