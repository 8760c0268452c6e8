# A bounded range stated a length that a switch changed

- **Finder:** the model tester of the clients, by reading.
- **Symptom:** `Range: bytes=0-HUGE` got the current length as `Content-Length`. After an upgrade the client would stop
  early and take the film for complete; after a downgrade the response would look truncated.
- **Cause:** Only open-ended ranges were treated as having no known length.
- **Fix:** Every range above 4 KiB is chunked, and its `Content-Range` states upper bounds.
- **Test:** `test_bounded_range_states_no_length_that_a_switch_can_change`.
- **Cost:** Such responses have no `Content-Length`.
