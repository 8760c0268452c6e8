# A cut in an edit list was published with its hidden frames

**Finder.** The model tester of the pages and media.

**Symptom.** An MP4 file with two edits, of 14 s, became a title of 19.1 s. With ProRes and PCM, the sound was 1 s late
after the cut. Release 0.2.0 was right.

**Cause.** After each edit, FFmpeg delivers hidden packets with earlier timestamps. [The fix for restarted
timestamps](flv-timestamp-restart.md) took them for a discontinuity, and copied them as content.

**Fix.** A hidden packet has no time in the search for discontinuities.

**Test.** `EditedSourceTest.ACutOfAnEditListIsNoDiscontinuity`.

**Cost.** None.
