# GStreamer's film ends in a suspension of over 15 s once it has played for 5 minutes

Still open.

- **Finder:** the model tester of the clients.
- **Symptom:** On the only relay, after a cap of 22 s that began 305 s into the film, GStreamer got 403 and exited with 1.
- **Cause:** After 15 s of silence it closes its connection and requests the relay's URL again, never the controller's. That URL has expired.
- **Why it stays:** [A relay URL is promised](../../docs/security.md) to read media for only 5 minutes, and the request has no other credential. Bytes that kept the connection
  alive would be part of the film. No code was tried.
- **Test:** `test_gstreamer_outlasts_a_suspension_after_five_minutes`, an expected failure.
