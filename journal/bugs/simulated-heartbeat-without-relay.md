# A simulated set-top crashed the simulation

- **Finder:** a sweep of 45,000 seeds, at 4023444.
- **Symptom:** `simulate` ended with `std::out_of_range`.
- **Cause:** A set-top sent a relay heartbeat before any reply had named a relay. The real client sends none without a URL.
- **Fix:** Nor does the simulated one.
- **Test:** `test_a_failing_seed_of_the_last_sweep_keeps_every_promise[4023444]`.
- **Cost:** None.

The same sweep found seeds 4016004, 4031218 and 4034440, which pass on `a35f4fe`: [a quarantine](quarantine-after-short-pause.md), [a slow play](slow-play-before-takeover.md) and [a remeasurement](remeasurement-renews-measured-rate.md).
