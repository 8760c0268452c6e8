# The viewer page stalled between frames that are seconds apart

**Finder.** Recorded in `docs/players.md` as a limit.

**Symptom.** A title of slides did not start, or stalled. Its last frame could be missing, and a seek into that frame
hung.

**Cause.** mpegts.js, the decoder and the renderer hold several frames, and the relay sends each only about 1 s before
its decode time. mpegts.js also never flushes a last frame that arrives alone or states no length.

**Fix.** The page reads the timestamps that it receives. With fewer than 12 frames ahead of the picture, it estimates
when the missing ones are due, and requests them as for [a far seek](viewer-far-seek.md). At the end it flushes the
demuxer through private members of the pinned mpegts.js.

**Test.** `test_frames_that_are_seconds_apart_are_requested_ahead` and `test_slides_play_to_their_end` in
`test_viewer_picture.py`.

**Cost.** The browser holds up to 8 MiB more, at the title's mean rate. One limit remains, outside the page: at 1 frame
a second or less, Chromium 156 sometimes shows each frame early, from 0.5 s after the previous frame's time. It did that
in 3 of 4 runs of plain MP4 files too.
