# The viewer page could not play copied AAC of the Main profile

- **Finder:** The model tester of the clients.
- **Symptom:** `--ladder` copied the track without a warning, and the page failed to decode it.
- **Cause:** mpegts.js declares every AAC track as LC or HE, and ingest checked only the channel layout.
- **Fix:** A track whose first ADTS header states another profile than LC is encoded again, with a warning. HE-AAC states LC there.
- **Test:** `AacProfileTest.ALadderEncodesTheMainProfileAgain`.
- **Cost:** One more generation of AAC for those tracks. An earlier title must be encoded again.
