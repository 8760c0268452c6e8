# The picture is a few frames late after a cut in an edit list

Still open.

**Finder.** The model tester of archive files gave the lead.

**Symptom.** In an MP4 file with B-frames and several edits, the picture was up to three frames behind the sound after a
cut: 0.08 s at 25 frames a second, and 0.4 s at 5. One such file of 5 frames a second was refused, with the advice to export it again.

**Cause.** FFmpeg's demultiplexer gives those timestamps, and plain `ffmpeg` shows the same delay. The refusal comes from
decode times that step back by over 0.5 s at a cut.

**Attempt.** Ignoring that step published the refused file with its picture 0.6 s late, which is worse, so it was undone.
Closing the gap at each cut would shift files with a variable frame rate, whose gaps are real. A fix needs the edit list
itself, which `ffprobe` does not report.

**Test.** `EditedSourceTest.ACutAmongReorderedFramesKeepsTheSoundInSync`, an expected failure.

**Cost.** None.
