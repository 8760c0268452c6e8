# Mono tracks of different spans lost or shifted their sound

**Finder.** The model tester of the pages and media.

**Symptom.** Of two mono PCM tracks, the shorter ended the sound, a late one played early, or the file was refused as
damaged.

**Cause.** FFmpeg's `join` ignores timestamps and ends with its shortest input.

**Fix.** Each track is padded to their common span first.

**Test.** `TrackSpanTest.MonoTracksOfDifferentSpansKeepTheirTimes`.

**Cost.** Such titles must be ingested again.
