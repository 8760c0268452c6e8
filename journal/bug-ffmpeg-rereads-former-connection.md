# ffmpeg writes chunk headers after its controller and its relay have paused (open)

- **Finder:** the model tester of the fix for suspended players.
- **Symptom:** `ffmpeg -reconnect 1 -rw_timeout 2000000` wrote a corrupt film after its relay paused for 4.6 s while its controller was paused. 0.2.0 does the same.
- **Cause:** As [with a kept connection](bug-kept-connection-corrupts-ffmpeg.md), ffmpeg reads its former connection again after a failed reconnection, without
  decoding the chunks. Here no leader sees that reconnection, so none can reset the connection.
- **Not tried:** A body without chunks would avoid it, but a stream's length is not known in advance, and a player could then not tell its end from a failure.
- **Test:** `test_ffmpeg_writes_intact_frames_after_its_controller_and_relay_pause`, an expected failure.
