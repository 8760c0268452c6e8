# A relay ignored a requested TLS KeyUpdate

- **Finder:** a model tester's lead.
- **Symptom:** A viewer that asked for new keys during its media response got none, which RFC 8446 requires.
- **Cause:** A relay never read a viewer's socket after the request.
- **Fix:** It reads and discards such input, for up to 1,024 reads of a connection.
- **Test:** `test_relay_answers_a_requested_key_update`.
- **Cost:** None for a viewer that sends nothing.
