# The cookie of a parked stream replayed a removed title, and failed probes

- **Finder:** a model tester's lead; the failed probes by a model developer's reading.
- **Symptom:** For 3 hours, opening `stream.ts` with the cookie of a parked stream played a removed or replaced version from its
  start. A `HEAD` request with that cookie got 503 for as long.
- **Cause:** A request for byte 0 located the cookie's stream whatever its age. A probe changed nothing, so it found no relay.
- **Fix:** Byte 0 of a parked stream starts a new playback unless its version is current. A later offset still continues it. A probe
  resumes the stream.
- **Test:** `test_cookie_of_a_parked_stream_answers_probes_and_replays_no_removed_title`.
- **Cost:** One more call to the core thread for such requests. Not measured.
