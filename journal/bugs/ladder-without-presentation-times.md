# A ladder of raw H.264 or AVI was refused with only FFmpeg's message

**Finder.** The model tester of publications.

**Symptom.** "first pts and dts value must be set".

**Cause.** With B-frames, a copy needs presentation times, which those files lack.

**Fix.** The refusal names that, and says to ingest the file without `--ladder`.

**Test.** `InputFormTest.ALadderWithoutPresentationTimesIsRefusedOnlyWithBFrames`.

**Cost.** None.
