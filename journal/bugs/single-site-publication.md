# A failed upload put every replica in one site

- **Finder:** The model tester of the catalog.
- **Symptom:** With one full origin, a title had all three replicas in the other site, and was lost with it.
- **Cause:** The ranking ignores sites after each site's first origin.
- **Fix:** The replacement of a failed origin comes from a site without a replica, if there is one. If a whole site
  fails, `ingest` warns, and its origins copy the title when they return.
- **Test:** `ReplicaDurabilityTest.AFailedUploadIsReplacedWithinItsSite`.
- **Cost:** None known.
