# Two rare failures of stock players

- **Finder:** simulation seeds 4005231, 4010950 and 8009274.
- **Symptom:** A stock player lost its stream with `switch_unresolved`. The streams of two others stayed parked after their players had left.
- **Cause:** A controller that had been paused for 12 s forwarded two unnumbered locate calls at once. The stream was not connected, so the outdated call was executed,
  and the newer offset lay past a switch. The other two players closed connections that a later plan had replaced, which the controller does not take for leaving.
- **Not fixed:** Neither was attempted. The first may need `kMaxUnnumberedLocateDelay` to apply to a stream without a connection too.
- **Test:** `test_a_failing_seed_of_the_last_sweep_keeps_every_promise` is expected to fail.
