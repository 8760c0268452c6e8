# A long first frame was destroyed, and lengthened the title

- **Finder:** The model tester of the clients.
- **Symptom:** A first picture that stands for 12 s at a variable frame rate was encoded grey or smeared, and `duration_s` was 30 for a film of 18 s, with exit status 0.
- **Cause:** x264 sets the first DTS back by the first two frame intervals, and a title's duration is that of its decode times. With `-maxrate`, it also gave that frame almost no bits.
- **Fix:** If those two intervals exceed 1 s together, the pictures are repeated, as those of a slide show are.
- **Test:** `StillPictureTest.ALongFirstOrSecondFrameKeepsItsPictureAndTheDuration`.
- **Cost:** Four more frames for each second in which such a source's picture stands still, and a keyframe every 2 s. That made one sparse screen recording 8.5 times larger.
