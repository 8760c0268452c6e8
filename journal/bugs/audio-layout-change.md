# A change of the audio layout appended silence

- **Finder:** The model tester of the catalog.
- **Symptom:** Release 0.2.0 added as much silence as preceded the change, all in the last frame.
- **Cause:** FFmpeg restarts the filters at the change, and the padding counted samples.
- **Fix:** An earlier commit made the padding use timestamps. The comparison with the source now also checks where each
  track ends.
- **Test:** `AudioChangeTest`, `PadsLateAudioOnceAlthoughItsChannelsChange`.
- **Cost:** None known.
