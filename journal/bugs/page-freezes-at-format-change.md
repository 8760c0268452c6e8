# The viewer page's picture freezes for seconds at a switch between picture formats

- **Finder:** the model tester of the clients.
- **Symptom:** With a `--ladder` title of a High and a smaller Baseline rendition, an upgrade left a hole of two frames in `video.buffered`, and the picture froze for 3 to 5 s, in 2 of 16 rounds.
- **Cause:** mpegts.js sends the new initialization segment while it still holds one or two frames of the former rendition.
- **Fix:** The page delays that segment until the remuxer has the new keyframe, and has sent the held frames with their exact durations.
- **Test:** `test_viewer_format_change.py`.
- **Cost:** The page depends on three more private members of the pinned mpegts.js.
