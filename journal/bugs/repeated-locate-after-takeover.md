# After a takeover, a delayed attempt of an answered locate resets its stream

- **Finder:** the model tester of the last fixes.
- **Symptom:** A stream played after locate 1. The leader was killed, and the second attempt of that locate arrived. The new leader logged `reconnect`, and the relay reset the connection. So does 0.2.0.
- **Cause:** A call that changed nothing had its number logged only if it left a gap, so the new leader took the repetition for the next call.
- **Fix:** Every such number is logged before the reply.
- **Test:** `test_repeated_locate_does_not_replace_the_connection_after_a_takeover`.
- **Cost:** A numbered call that changes nothing, such as a first locate, waits for one write to the store. On loopback and tmpfs, its median rose from 1.7 to 2.6 ms.
  With a paused store member it took up to 0.64 s, and without a quorum it gets 503.
