# Parking reset a stock player that was not reading

- **Finder:** the model tester of the streams.
- **Symptom:** A deep drop, or the pause timeout, parked a paused stream and reset its connection. VLC, GStreamer and plain ffmpeg
  cannot return from that.
- **Cause:** A stream without a path was released on its relay.
- **Fix:** For a player that cannot reconnect, the relay keeps the plan of the pause, which sends and buffers nothing, and the log
  names that relay. When the player reads again, the stream is admitted anew on that relay; until it fits, the relay repeats its
  report. A paused stream with a floor of 0 was rejected: the planner, the repair of paths and the checker take a path for a floor.
- **Test:** `tests/controller/core/parked_stream_test.cc`; `test_player_that_is_not_reading_keeps_its_connection_through_a_deep_drop`.
- **Cost:** A field of `StreamRecord`, and an idle connection for up to 3 hours. A leader of 0.2.0 closes it.
  [Drains](drain-ignores-parked-player.md) and [suspensions](suspension-resets-player.md) were fixed later.
