# The shares of an inferred link summed to 1.32, or stayed near 0

- **Finder:** the model reviewer of the design, from simulation seeds.
- **Symptom:** After all repairs a shard held 222 millionths of an inferred link for good, and refused its plays. In another seed the shares summed to 1.32.
- **Cause:** Each shard took the fraction that its own media used when it inferred the link, and assumed that every shard had inferred the same link. A shard that had not ignored its notices.
- **Fix:** A share is now derived from the totals of transfers alone, and a shard records its estimate as a transfer from shard 0. Both parties keep the higher of their totals,
  so the shares sum to 1 after one exchange. That also repairs a link that left and rejoined one shard's configuration. A shard adopts a link that only another has inferred.
- **Test:** `ShareDivisionTest.AShardAdoptsALink...` and `SharesSumToTheLinkAfter...`.
- **Cost:** None measured.
