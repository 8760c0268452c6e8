# A viewer that read again stayed paused

- **Finder:** the model tester of the clients.
- **Symptom:** After a slow log append or a path change of a paused stream, a viewer that read again got no further
  byte. Conversely, reading buffered bytes ended a pause by `PATCH`.
- **Cause:** Every new plan cancelled the relay's report that the viewer reads again, also a plan that left the stream
  paused. The relay could not tell the two kinds of pause apart.
- **Fix:** The viewer's return is a state that the relay reports until a plan starts the clock. A plan states whether a
  call paused the stream; only such a pause discards the return, and reading does not end it.
- **Test:** `BlockedViewerTest` in `tests/relay/relay_core_pause_test.cc`.
- **Cost:** One new field, `StreamPlan.is_paused_by_call`. An older relay ignores it; under an older controller, every
  pause counts as one by not reading.
