# Copied 5.1(side) AAC had no sound after a seek

- **Finder:** The model tester of the catalog.
- **Symptom:** With `--ladder`, it played only from 0 s.
- **Cause:** Only the first ADTS frame has the program config element.
- **Fix:** Such a track is encoded again in a standard layout, with a warning. Repeating the element was rejected,
  because a player that derives its configuration from the ADTS header would still fail.
- **Test:** `IrregularSourceTest.EncodesAacWithAProgramConfigElementAgain`.
- **Cost:** One more generation of AAC for those tracks.
