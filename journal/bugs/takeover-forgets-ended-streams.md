# A takeover forgot queue timeouts and stops

- **Finder:** the model tester of clients' histories, the model tester of the upgrade, and the documents
- **Symptom:** After a takeover, a play that had timed out in the queue got 404, and a delayed play restarted a stopped
  stream. A repeated `DELETE` got 404. A new play with a stopped stream's `Idempotency-Key` was refused for 9 s, even with a
  higher number.
- **Cause:** Only the leader remembered these ends, and without the stop's number.
- **Fix:** A table of recent ends is part of the replayed state. It keeps the stop's number.
- **Test:** `DelayedPlayDoesNotUndoAStop`, `RepeatedStopSucceeds` and `PollLearnsOfAQueueTimeout` in
  `tests/controller/core/call_order_test.cc`.
- **Cost:** 9 s of stops in each controller's memory. Snapshots omit the table, so a controller that starts from a later
  snapshot answers 404.
- **A second find:** a model tester of the fix repeated a `DELETE` after a later play with the same key, which ended the new
  stream. A stop whose number the table already has is now only answered.
