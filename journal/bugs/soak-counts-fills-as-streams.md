# The soak took cache fills for viewers' streams

- **Finder:** a model's run of `benchmarks/soak --network regional`
- **Symptom:** It failed with "streams in the last 120 s: 6". The last records of the log were evictions of idle cache fills.
- **Cause:** [The restored check](loosened-checks.md) gives streams 80 s and fills 200 s, but the sampler added the two counts.
- **Fix:** They are separate series. Both limits are unchanged. The check [can still fail on parked streams](../final-soak.md#parked-streams).
- **Test:** `test_only_cache_fills_may_remain_in_the_last_two_minutes_of_a_soak`.
- **Cost:** None.
