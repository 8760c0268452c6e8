# An origin with room was taken for the cause of its only late path

- **Finder:** the simulated scenario `unmatched_bottleneck`, once another change had altered its timing.
- **Symptom:** On `rural`, a bottleneck on one path stayed overcommitted for over the stated 5 s in 5 of 12 seeds, and for up to 11.5 s.
- **Cause:** A link that carries 65% of its limit explained any late path that crosses it, even if all its other paths were on time.
- **Fix:** If only one path is late, and has under a third of the link's media, the link must carry 90%. The 12 seeds now take 2.6 to 3.9 s.
- **Test:** `SharedLinkTest.AnOriginWithRoomDoesNotExplainItsOnlyLatePath`.
- **Cost:** Such a path now closes its origin to new streams after 800 ms, as on an emptier link.
