# A drop is cleared late if it matches no link, or meets another failure

- **Finder:** the drop matrix.
- **Symptom:** A bottleneck on one path is detected after 2.6 to 3.9 s instead of 1 s. A drop during a node's failure has up to 2 s more than P3's bounds.
- **Cause:** No probe measures the path to one relay, so only late delivery shows it. During a takeover nothing can be logged, and a silent node's streams cannot change.
- **Not fixed:** Inferring the link after 0.8 s of lateness instead of 2.5 s gave 1.4 s on average and at most 2.1 s, in six simulated seeds on `rural`. That still misses P3,
  and the 2.5 s keep a real connection that is slow after losses from becoming a false limit, which the simulation cannot show. [One cause of 11 s](busy-origin-hides-late-path.md) is fixed.
  The extension for a failure was not attempted: P7 forbids a change before it is logged.
- **Test:** `test_a_bottleneck_that_matches_no_link_is_detected_within_one_second` is expected to fail.
