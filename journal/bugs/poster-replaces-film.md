# A poster was published instead of the film

- **Finder:** The model tester of the catalog.
- **Symptom:** The title had the cover picture, at 1,000 frames a second.
- **Cause:** Video tracks were ranked by size alone, and `tpad` uses the guessed frame rate.
- **Fix:** A track with one frame, or a tenth of another's frames, ranks last. Held pictures have at most 30 frames a
  second.
- **Test:** `PrefersTheFilmToALargerPoster`, `HoldsPicturesInSyncAtAnyGuessedFrameRate`.
- **Cost:** None known.
