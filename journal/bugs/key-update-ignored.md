# A relay ignored a requested TLS KeyUpdate

- **Finder:** a model tester's lead.
- **Symptom:** A viewer that asked for new keys during its media response got none, which RFC 8446 requires.
- **Cause:** A relay never read a viewer's socket after the request.
- **Fix:** It reads and discards such input, for up to 1,024 reads of a connection. A model tester found that the 33rd update then
  ended the connection, because only received data restarted the limit of consecutive updates. Sent data now does too.
- **Test:** `test_relay_answers_requested_key_updates`.
- **Cost:** None for a viewer that sends nothing.
