# A parked viewer could never resume on an idle link that shards share

- **Finder:** a sweep of the simulation.
- **Symptom:** A resume was prepared and aborted every round trip for two minutes, with no fault.
- **Cause:** Each shard keeps its own `measured`, which changes only in large steps. One had 67 Mb/s and half of the link, so the other withheld all of its 35 Mb/s. A change that waits
  for capacity asks for a higher probe, but a stream without a path is aborted instead, and its own load was too small to raise one.
- **Fix:** Such a stream also asks for a probe of its load plus what is withheld.
- **Test:** `RecoveryOrderTest.AParkedStreamAsksForAProbe...`.
- **Cost:** None measured.
