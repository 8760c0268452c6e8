# A DV file that changes between 50 Hz and 60 Hz

**Finder.** The model tester of archive files gave the lead.

**Symptom.** Such a file was mostly refused as truncated. One whose size suited its first frame was published with the sound
0.3 s late, and another passed the checks of its source.

**Cause.** The check for whole frames used the first frame's size. FFmpeg stops at a change to 50 Hz, and misplaces the sound after one to 60 Hz.

**Fix.** `ingest` reads each frame's header, and refuses the file with the offset of the change.

**Test.** `TruncationCheckTest.RefusesADvFileThatChangesItsFrameRate`.

**Cost.** One small read for each DV frame; not measured. The user must split such a file.
