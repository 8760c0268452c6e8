# Audio and subtitles were omitted without a warning

- **Finder:** The model tester of the catalog.
- **Symptom:** The last of three channels was lost, as were the subtitles of a ladder's smaller file. Mono tracks that
  were labelled as 5.1 left the dialogue out of the default track.
- **Cause:** Channels were paired without a remainder and without their labels, and only the largest file was searched.
- **Fix:** The last channel is a track of its own, and labelled channels are mixed down together. Subtitles come from
  every file, and omitted audio languages and video tracks give a warning.
- **Test:** `KeepsTheLastOfAnOddNumberOfChannels`, `MixesDownMonoTracksThatAreLabelledAsSurroundChannels`,
  `TakesSubtitlesFromEveryFileOfALadder`.
- **Cost:** None known.
