# A seek waited for 10 s on an origin whose rate another shard could use

- **Finder:** simulation seed 7008164.
- **Symptom:** After all faults were repaired, one seek was planned and aborted about twenty times, although another origin was idle.
- **Cause:** Only this shard still had a delivery limit on the stream's origin. The other shard's share exceeded that limit, so no change could raise the load there. Each plan
  fitted the limit, and so kept that origin.
- **Fix:** A new connection tries such an origin last, like an unreachable one.
- **Test:** `RecoveryOrderTest.ASeekLeavesAnOriginWhoseRateOtherShardsMayUse`.
- **Cost:** None. The seek still waits if no other origin has room.
