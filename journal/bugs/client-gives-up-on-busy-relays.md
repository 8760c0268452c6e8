# A client gave its stream up while its relays were only busy

- **Finder:** the checker, in [run D at the full size](../full-size-with-failures.md#other-violations) (P2).
- **Symptom:** Three viewers of a load host that lost 66% of its CPU time ended with `not_leader`, although no server had ended their streams.
- **Cause:** A call ended 2 minutes after its start or its last `overloaded`. A handshake that timed out counted as no sign of life, and [five attempts at a time](../reconnection-storms.md) kept the handshakes late. The viewers' histories were not saved, so this is from the code.
- **Fix:** A timeout at a relay that has accepted the connection counts like `overloaded`. The leader still ends a stream from which it hears nothing for 129 s.
- **Test:** `ClientRelayCallTest.KeepsItsStreamWhileRelaysAcceptConnectionsButAnswerNone`.
