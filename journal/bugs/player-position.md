# Wrong positions of `play`, and data after a stop

- **Finder:** the model tester of the clients.
- **Symptom:** `seek +10` right after a play or a seek counted from 0 or the old position. After a stop of the process
  for 20 s, the position was 20 s ahead of the frames. `wavelength_player_read` returned data after
  `wavelength_player_stop`.
- **Cause:** A relative seek used the last published position. With a variable frame rate, the clock runs until a late
  frame arrives, and was not set back. `Read` ignored a stop.
- **Fix:** The client's core resolves a relative seek, from the pending target. A late frame sets the position back to
  its decode time. `Read` returns 0 once stopped.
- **Test:** `tests/client/client_position_test.cc` and `CApiTest.ReadReturnsNothingAfterStop`.
- **Cost:** None.
