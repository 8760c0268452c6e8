# A cached stream's seek waits for its fill on full origins (open)

- **Finder:** the project's documents.
- **Symptom:** The seek is paused for its stated wait, which was up to 48 s around a drop of the only origin.
- **Cause:** A cached stream holds no floor on an origin. That is what lets a premiere exceed its origins.
- **Attempt:** We let such a seek force a floor on an origin, as an uncached one does. It then started at once. But in
  `CacheTest.StartsEverySeekAheadOfTheFillWithinItsStatedDelayAndKeepsTheSpare`, the origins no longer survived a failure, and 171
  streams lost their backups. That trades a stated wait for P1 and P2, so it was undone.
- **Test:** `FillWaitTest`, an expected failure.
