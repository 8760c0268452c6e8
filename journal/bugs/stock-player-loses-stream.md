# A stock player lost its stream while it read its buffered bytes

- **Finder:** the model tester of the clients.
- **Symptom:** After a relay crash or a drain, `ffmpeg -re` or a paused player reconnected after more than 9 s, got 410
  and ended its film with status 0. So did one that paused for longer than the pause timeout.
- **Cause:** A stock player sends no heartbeat, and sees a reset only after the bytes before it. The vanish timeout
  counted from the reset.
- **Fix:** Unless its relay has reported that the viewer closed its connection, a stock player's stream is parked at
  that timeout instead of ended. So the reservation is still released within 15 s, and the splices that give its offsets
  a meaning remain for 3 hours. A play at the viewer's quota ends such a stream.
- **Test:** `tests/controller/core/stock_player_return_test.cc`.
- **Cost:** Parked streams take memory for 3 hours, also those whose player has gone. The returning player holds no
  floor, so it waits if the region is full. The simulation's final check now accepts parked streams of stock players.
