# Some stock players end a film early after a relay crash (open)

- **Finder:** the project's documents.
- **Symptom:** VLC and plain ffmpeg stop with exit status 0. GStreamer stops with an error.
- **Cause:** None of them returns to the controller's URL, and the first two take any read error for the end.
- **Attempt:** A mock server redirected each player and then ended the response halfway, in each way that a server can. ffmpeg 5.1 made no
  further request. GStreamer 1.22 made at most one, to the URL that had failed.

| The response ends with | ffmpeg | ffmpeg `-xerror` | GStreamer |
|---|---|---|---|
| A reset in a chunked body, as at a relay's crash | 0, with a message | 1 | 1 |
| A FIN in a chunked body | 0, silent | 0, silent | 0, silent |
| A reset or a FIN before `Content-Length` | 0, with a message | 1 | 1 |

VLC 3.0.24 exited with 0 in all 12 runs against such a server: a reset or a FIN; chunked, with `Content-Length`, or also with `Accept-Ranges`; with and without
`--http-reconnect`. It never returned to the controller. With `Accept-Ranges` it made one more request, to the relay that had failed.

- **Result:** No framing changes the status of VLC or plain ffmpeg, and the relay already uses the best one. Only a URL that survives the relay could
  let these players continue, and after a crash no process of the cluster holds their connection, so no change of ours can reach them. The docs now name `-xerror`.
- **Test:** `test_ffmpeg_with_xerror_fails_if_a_relay_crash_truncates_its_film`; `test_plain_ffmpeg_finishes_after_a_relay_crash` is an
  expected failure.
