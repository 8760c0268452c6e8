# Old subtitle lines stayed on the picture

**Finder.** The model tester of the viewer page.

**Symptom.** A line that was shown during a seek, or when the viewer left the title, stayed for good. After a seek, a
finished line stayed through the next, and a paused seek onto a keyframe showed none.

**Cause.** When a video is emptied, Chromium forgets its active cues but keeps drawing them. The page also changed the
times of cues that were in the track, and a paused video draws no cue before its first seek.

**Fix.** The cues leave the track before the video is emptied, and return with new times once it is at the target. Each
playback seeks the video once, also at a keyframe.

**Test.** `test_only_the_current_subtitle_line_is_drawn` and `test_subtitle_line_leaves_with_its_title` in
`test_viewer_picture.py`. They read the video's shadow tree, not `activeCues`.

**Cost.** One seek of the video element at each start; not measured.
