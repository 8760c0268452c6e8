# The testbed's links were slower than their rate on a busy host

- **Finder:** CI, in three cases of `test_capacity.py` at once
- **Symptom:** Limits of healthy links fell by 7 to 8%, and a drop to 600 Mb/s was measured as 560.
- **Cause:** The samples of such probes show the full rate with single gaps of 5 to 10 ms. A shaper is a token bucket of 2 ms, so it
  loses the rest of each delay of its timer, for example while the host runs another guest. The nodes reported what the link did.
- **Fix:** A shaper may borrow from a 50 ms bucket, which filler packets empty while the link is idle. So it catches up after a delay,
  and an idle link saves no burst. `scripts/test` also runs the real-time tests apart from FFmpeg and Chromium, four at a time, and starts
  no test while over 5% of the CPU time is stolen. No test's limits, timing or workload changed, and none is repeated.
- **Test:** None is deterministic, because a guest cannot delay its kernel's timers. With 11 to 16% of steal time, one TCP connection carried 97.9 and 98.0% of
  the old shaper's rate, and at the same time 99.0 and 99.4% of the new one's.
- **Cost:** Up to 12,000 filler packets a second. Larger networks keep the old behavior. `scripts/test` takes longer.
