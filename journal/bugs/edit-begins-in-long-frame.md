# An MP4 file that is trimmed inside a long frame is out of sync (open)

- **Finder:** a model tester of ingest
- **Symptom:** A recording at a variable frame rate was trimmed with `-ss 1.5 -c copy`, inside a frame of 3.5 s. The title's picture leads its sound by 2.02 s, without a warning.
- **Cause:** FFmpeg's demuxer hides the frame in which the edit begins, and gives the next frame the time 0.
- **Tried:** With `-advanced_editlist 0`, `ffprobe` gives that frame its right time. It was not adopted, because that option ignores every edit after the first.
- **Test:** `EditedSourceTest.AnEditThatBeginsInALongFrameKeepsTheSoundInSync`, an expected failure.
- **Cost:** None.
