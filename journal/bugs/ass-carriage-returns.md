# An ASS file whose lines end with carriage returns was omitted

**Finder.** A model developer, with variants of sample files.

**Symptom.** A warning said that it has no cues.

**Cause.** FFmpeg read it as one line.

**Fix.** ASS files pass through the same normalization as SubRip and WebVTT.

**Test.** `InputFormTest.AnAssFileMayHaveAnyLineEnds`.

**Cost.** None.
