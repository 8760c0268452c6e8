# A delivery limit near 0 took a minute to admit one stream

- **Finder:** a sweep of the simulation.
- **Symptom:** 25 s after all repairs, an origin of 40 Mb/s had a limit of 0.1 Mb/s, and a viewer could not play.
- **Cause:** The limit of a node's link rose only by a quarter every 2 s, however low it was.
- **Fix:** A step is at least 2 Mb/s, which is about one stream.
- **Test:** `SharedLinkTest.ADeliveryLimitNearZeroSoonAdmitsAStream`.
- **Cost:** An origin that still delivers almost nothing gets one stream sooner, after each hold-down.
