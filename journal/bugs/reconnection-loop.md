# One viewer's reconnections stalled the others

- **Finder:** the model tester of the guards.
- **Symptom:** 200 requests a second for an earlier offset took a relay's whole ingress. Ranges of 4 KiB were not paced
  at all.
- **Cause:** Each request dropped the buffer and started new, urgent reads. Nothing limited a stream across its
  connections.
- **Fix:** Requests for offsets that the relay does not hold share a token bucket for each media token, and range probes
  one for each stream. An excess request is accepted and its body waits, so no player sees an error. A probe no longer
  inherits the read-ahead of a failover.
- **Test:** `RelayCoreTest.AReconnectionLoopFetchesLittleMoreThanItsPlan` and `AFloodOfRangeProbesIsPaced`.
- **Cost:** A player that seeks more than four times in a row on one relay URL waits up to 1 s each time.
