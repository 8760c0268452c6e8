# A cached stream's seek waits for its fill on full origins (open)

- **Finder:** the project's documents.
- **Symptom:** The seek is paused for its stated wait, which was up to 48 s around a drop of the only origin.
- **Cause:** A cached stream holds no floor on an origin. That is what lets a premiere exceed its origins.
- **Attempt:** We let such a seek force a floor on an origin, as an uncached one does. It then started at once. But in
  `CacheTest.StartsEverySeekAheadOfTheFillWithinItsStatedDelayAndKeepsTheSpare`, the origins no longer survived a failure, and 171
  streams lost their backups. That trades a stated wait for P1 and P2, so it was undone.
- **Why no fix exists:** The bytes ahead of a fill are only on the origins. If viewers seek to distinct positions there, playing at once takes at least
  the lowest rendition's rate for each, from the origins. A premiere is admitted because it needs less than that, so on full origins those bytes can
  come only from other streams' reservations or backups. In the test, the origin's limit equals its reserved peak. The alternative is to reserve an
  origin floor for each cached viewer, which refuses the plays that the cache exists to admit.
- **Test:** `FillWaitTest`, an expected failure.
