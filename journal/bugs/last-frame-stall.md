# The client stalled at the last frame

- **Finder:** the model tester of the clients.
- **Symptom:** A stall at the last frame of a title that ends in a busy scene, although all bytes had arrived.
- **Cause:** Only the last chunk shows that the last frame of a transport stream is complete, and the relay wrote it in
  the step after the last acknowledgement.
- **Fix:** It follows the last byte at once.
- **Test:** `RelayCoreTest.MarksTheWriteThatEndsTheResponse` and
  `ViewerConnectionTest.EndsTheBodyOnceAndBeforeItsAcknowledgement`.
- **Cost:** None.
