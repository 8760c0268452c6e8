# A stream's changes included those of a former stream

- **Finder:** the model tester of the clients.
- **Symptom:** After `DELETE`, a play with the same `Idempotency-Key` listed the changes of the ended stream.
- **Cause:** Both have one ID, by which the changes are found.
- **Fix:** The list starts at the last play that does not follow a rollback.
- **Test:** `test_changes_omit_a_former_stream_with_the_same_key`.
- **Cost:** None.
