# mpv with a short network timeout exits in a long suspension (open)

- **Finder:** the model tester of the clients.
- **Symptom:** With `--network-timeout=2`, mpv exited with 0 in mid-film after a suspension of 35 s. With its default timeout it continued.
- **Cause:** The controller holds a reconnection for up to 60 s without sending a byte. Each attempt times out and uses one of mpv's few retries.
- **Attempt:** A mock server reset mpv's connection, and then answered its reconnections in three ways, with one run each.

| The server | mpv 0.35 |
|---|---|
| Sends nothing, like the controller | Exits after 24 s |
| Redirects to the same URL every 1.5 s | Exits after 15 s |
| Sends a status line of 302, and then one header line a second | Still waits after 80 s |

- **Result:** The third works, but fixes the status before the outcome is known. The HTTP server, the forwarding between controllers and reverse proxies
  all handle whole headers, so it was not built.
- **Test:** `test_mpv_outlasts_a_long_suspension`, an expected failure.
