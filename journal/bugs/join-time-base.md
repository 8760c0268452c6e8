# Joined parts had wrong timestamps if the muxer changed the time base

- **Finder:** A script of the model tester of the catalog, on one core.
- **Symptom:** The second part of a VOB file with LPCM had all its frames at one instant, and the title was published.
- **Cause:** FFmpeg 5.1 gives a bitstream filter the time base from before the muxer's header, and packets in the one
  from after it. The comparison with the source saw only the joined file.
- **Fix:** The command sets the time base that the muxer uses, and each joined track must be as long as its parts.
- **Test:** `IrregularSourceTest.JoinsPartsWhoseTimeBaseTheMuxerChanges`.
- **Cost:** None known.
