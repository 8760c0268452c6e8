# The viewer page failed where AAC changes between 5.1 and stereo

- **Finder:** The model tester of the clients.
- **Symptom:** With a `--ladder` title, the page stopped with `PIPELINE_ERROR_DECODE` at the change.
- **Cause:** mpegts.js sends the new initialization segment while it holds frames of the former format. It also compares each frame with the first format,
  so it sent a segment for every later frame, and none at a change back.
- **Fix:** The page sends the held frames first, and records the new format in the demuxer.
- **Test:** `test_viewer_audio_change.py`.
- **Cost:** The page depends on six more private members of the pinned mpegts.js.
