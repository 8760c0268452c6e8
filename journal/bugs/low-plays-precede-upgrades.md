# With `max_initial_rendition`, new plays took the capacity of downgraded viewers

- **Finder:** the model tester of request histories.
- **Symptom:** 70 s after a link had recovered, 32 of 42 downgraded viewers still had a lower rendition, and 41 new plays had been admitted.
- **Cause:** A stream closed its link for an upgrade only if it was below `max_initial_rendition`.
- **Fix:** It also does so if it is below the best rendition that its playback has had.
- **Test:** `RecoveryOrderTest.DowngradedViewersPrecedePlaysThatAcceptALowerRendition`.
- **Cost:** Such clusters admit fewer plays during and just after a drop. A seek starts a new playback, and so ends the claim.
