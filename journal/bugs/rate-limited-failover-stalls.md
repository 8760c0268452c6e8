# Viewers with `max_rate_bps` stalled for seconds after a failover

- **Finder:** the model tester of the log's record
- **Symptom:** In an idle cluster, from the second relay failure on, viewers with a tight `max_rate_bps` stalled for up to
  7.7 s, or a minute later.
- **Cause:** At its rate limit the stream could not catch up, and the next option restarted the same rendition with a startup
  of any length. A client with more video than that kept its clock, and led the plan by more than its guard time.
- **Fix:** Such a failover first tries lower renditions with a running clock. The limit on a protected failover's startup now
  applies to every rate-limited schedule, not only to those at the floor.
- **Test:** `RateLimitedFailoverTest` in `tests/admission/failover_test.cc`.
- **Cost:** Such viewers get a lower rendition until an upgrade.
