# The checker summed shares past the end of a saved log

- **Finder:** the checker, in [run F at the full size](../full-size-with-failures.md#other-violations) (P1).
- **Symptom:** 542 sums of shares above 100%, all after the run's end.
- **Cause:** `save-log` saves one shard after another. A later log has credits whose debits an earlier one lacks.
- **Fix:** A shard counts as 0 past the end of its log, but not before the run's end, so an excess of the other shards is still found. `shard_sum_end_s` states where the first log ends.
- **Test:** `CapacityCheckerTest.IgnoresTheShareOfAShardPastTheEndOfItsSavedLog`.
