# A ladder's AAC that changes to the Main profile fails on the viewer page (open)

- **Finder:** a model tester of ingest
- **Symptom:** Two concatenated recordings, with AAC LC and then AAC Main, are copied by `--ladder`. The page fails where the second begins.
- **Cause:** `IsCopyableAac` reads only the first frame.
- **Fix:** None was tried. It would need a pass over every frame of the track.
- **Test:** `AacProfileTest.ALadderEncodesALaterPartInTheMainProfileAgain`, an expected failure.
- **Cost:** None.
