# ffmpeg writes chunk headers after its controller and its relay have paused (open)

- **Finder:** the model tester of the fix for suspended players.
- **Symptom:** `ffmpeg -reconnect 1 -rw_timeout 2000000` wrote a corrupt film after its relay paused for 4.6 s while its controller was paused. 0.2.0 does the same.
- **Cause:** As [with a kept connection](kept-connection-corrupts-ffmpeg.md), ffmpeg reads its former connection again after a failed reconnection, without
  decoding the chunks. Here no leader sees that reconnection, so none can reset the connection.
- **Attempt:** We built a relay that sends bodies without chunks. The tester's script then had 0 of 8 corrupt outputs. But a stream's length is not known in
  advance, and ffmpeg 5.1 took the end of a complete 8 s film for a failure: plain ffmpeg printed an error, `-xerror` exited with 1, and
  `-reconnect 1` still retried after 40 s. With chunks, all three exit with 0 after 7 s. That breaks every playback to mend a double fault, so it was not kept.
- **Test:** `test_ffmpeg_writes_intact_frames_after_its_controller_and_relay_pause`, an expected failure.
