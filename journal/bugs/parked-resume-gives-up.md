# A viewer who was paused at a deep drop loses the stream 2 minutes after resuming

- **Finder:** the model tester of the clients.
- **Symptom:** `play` printed nothing for 120 s, and exited with 1. A viewer who had been playing was told of the suspension, and continued after it.
- **Cause:** The drop parked the paused stream, and a parked stream that did not fit got `no_capacity`, which the library repeats only until its retry timeout.
- **Fix:** It gets `suspended`, which clients poll without a limit.
- **Test:** `test_resume_of_a_parked_stream_without_capacity_is_a_suspension`.
- **Cost:** That 503 has another `reason`.
