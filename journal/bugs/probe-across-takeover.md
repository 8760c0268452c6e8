# A takeover between a probe and its request took a second reservation

- **Finder:** a model developer.
- **Symptom:** The probe's stream stayed reserved for 9 s beside a new one.
- **Cause:** Only the leader's memory had the probed streams.
- **Fix:** A probed stream's record has a keyed hash of its player. The request that takes the stream logs that before its reply, so no
  two players get one stream. A model tester found that a prober's parked stream, which it read through the probe's redirect, went to the
  next player; no paused or parked stream does now.
- **Test:** `StreamIdentityTest`; `test_probe_and_playback_take_one_reservation_across_a_takeover`.
- **Cost:** A field of `StreamRecord`, one more append for a player that probes, and one more call to the core thread for each stock play.
