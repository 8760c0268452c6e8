# The time was ahead of the picture at low frame rates

**Finder.** The model tester of the viewer page.

**Symptom.** At 1 frame a second, the time started at 0:02 and stayed 1 to 2 s ahead. So did the subtitles.

**Cause.** The page took the video element's time, which counts from the first decode time, as the position. Pictures
are presented two frames later.

**Fix.** `frame_timeline.js` subtracts the title's presentation delay for the viewer and the subtitles, and keeps decode
times for the API. The keyframe's own delay is that value only at a constant frame rate: after a 10 s still it is 10 s.
So a delay outside the range that the title's first PTS permits is replaced by the lower bound of that range.

**Test.** `test_time_and_subtitles_match_the_picture` in `test_viewer_picture.py`, at 1 frame a second and at a variable
rate.

**Cost.** Playback starts up to the presentation delay later, 80 ms at 25 frames a second; not measured. After a seek in
a title with a variable frame rate, the time can still be off by up to 1 s.
