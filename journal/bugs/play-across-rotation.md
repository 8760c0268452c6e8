# A play that was repeated across a rotation got a second stream

- **Finder:** the model tester of upgrades.
- **Symptom:** The same `Idempotency-Key` gave two streams, before and after step 2 of a rotation of the cluster secret.
- **Cause:** The ID derived only from the current secret.
- **Fix:** A play also carries its IDs under the other accepted secrets, and the leader uses one that it knows. An ID without a secret was
  rejected, because a viewer could then search for a key that names another's stream.
- **Test:** `StreamIdentityTest.APlayFindsItsEarlierAttemptUnderAnAlternateId`;
  `test_play_that_is_repeated_across_a_rotation_returns_the_same_stream`.
- **Cost:** Two more hashes for each play during a rotation. After step 3 the old secret is gone, and a repetition is a new play.
