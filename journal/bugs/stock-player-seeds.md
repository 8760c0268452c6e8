# A delayed call without a number undid a later one, and a late close left a stream parked

- **Finder:** simulation seeds 4005231, 4010950 and 8009274.
- **Symptom:** A stock player lost its stream with `switch_unresolved`. The streams of two others stayed parked after their players had left.
- **Cause:** In the first two, a paused controller forwarded a locate call that was 12 s old, or a seek that was 6 s old, and the leader executed
  it after the player's later call. In the third, the player closed its connection while a drain replaced it, and the leader ignored the former relay's report.
- **Fix:** The leader keeps the send time of each stream's latest executed call. It refuses an earlier call without a number that was delayed by over 1 s.
  We rejected refusing every such delayed call, because a takeover or an overload delays current ones too. A report that a stock player has closed
  its last connection now counts after a change has replaced that connection.
- **Limits:** A new leader does not know the former one's send times. The route `stream.ts` passes no delay to the core. Like every route, it drops a delayed
  request whose connection the client has closed, which the simulation does not model for a paused controller.
- **Test:** `UnnumberedCallTest`; `KeptConnectionTest.AStreamEndsIfItsPlayerClosesTheConnectionThatWasJustReplaced`. The simulation now takes a player's close from what the
  relay saw. It no longer excuses a close before the header, a close that is followed by a call, or a stream that is parked within 1 s.
- **Cost:** 16 bytes for each stream. Speed was not measured.
