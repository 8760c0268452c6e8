# A long last frame shortened the title

- **Finder:** The model tester of the clients.
- **Symptom:** An MP4 file of 460 s, whose last sample lasts 420 s, gave a title of 40 s with all later audio in its last frame. Plays got 422.
- **Cause:** The video's end includes the last frame's duration, so no picture was held, but an encode does not keep that duration.
- **Fix:** If the last frame lasts over 1 s, the pictures are repeated to the end, as those of a slide show are.
- **Still open:** `--ladder` copies the video, so it can repeat nothing, and its title ends at the last frame.
- **Test:** `StillPictureTest.ALongLastFrameKeepsItsDuration`, whose ladder case is an expected failure.
- **Cost:** Four more frames for each second in which such a source's picture stands still.
