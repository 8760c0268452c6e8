# One pending read limited the rate of a stream

- **Finder:** the model tester of the data plane.
- **Symptom:** A stream that needed 32 of its 40 Mb/s, 20 ms from its origin, got 17 Mb/s and stalled.
- **Cause:** A stream had one pending read of at most 40 ms of the link, so its rate was that size for each round trip
  and transmission.
- **Fix:** Like a cache fill, a stream has as many pending reads as twice its present rate needs, up to 64.
- **Test:** `RelayCoreTest.DeliversMoreThanOneReadForEachRoundTrip`.
- **Cost:** None for streams that one read sustains. Not measured.
