# One drop of a shared link was also reported for untouched paths

- **Finder:** the model tester of the console.
- **Symptom:** A backbone drop was listed as up to 13 problems. 90 s after the repair, one read "dropped to 105.3 Mb/s" for an origin with a 29 Mb/s link.
- **Cause:** Paths that were late because of the drop already had the 2.5 s of lateness that infers a link when the drop stopped explaining them. An inferred limit then rose until it
  reached the egress of all origins. The relays' links had [another cause](shared-queue-blamed-on-ingress.md).
- **Fix:** Only lateness that no link explains counts towards a new link, and its limit ends at that of its own nodes. In a later run on real processes (two shards, 140 viewers, 300 to 110 Mb/s for 30 s), the backbone was the only problem, until 4.9 s after its repair.
- **Test:** `SharedLinkTest.APathThatCatchesUpAfterADropIsNoNewLink` and `AnInferredLinkEndsAtTheLimitOfItsNodes`.
- **Cost:** A real bottleneck that appears during another drop is limited up to 2.5 s later.
