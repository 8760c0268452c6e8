# A stock player's read timeout ends its wait in the queue, and its stream is still admitted

Still open.

- **Finder:** the model tester of the clients.
- **Symptom:** mpv and ffmpeg with the documented timeouts left the queue after 2 s. Each request was admitted 20 s later, and held its reservation for 9 s.
- **Cause:** The status line depends on the decision, so the player gets no byte until then. Only a decision or a `DELETE` ends a queued stream.
- **Tried:** The handler stopped polling once its connection was closed. That changed nothing, because a queued stream has no vanish timeout. Ending the stream
  instead would fail a waiting player whenever a standby repeats its forwarded request, so that was not built.
- **Test:** `test_stock_player_that_leaves_the_queue_is_released` and `test_ffmpeg_with_a_read_timeout_waits_in_the_queue`, both expected failures.
