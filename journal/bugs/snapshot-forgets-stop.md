# After a snapshot and a restart, a delayed play undid a numbered DELETE

- **Finder:** the model tester of clients' histories.
- **Symptom:** A snapshot followed a numbered `DELETE`, and both controllers restarted. 7 s after the `DELETE`, a delayed attempt of the play got 201 and held a reservation.
- **Cause:** A snapshot omits the stops of the last 9 s, and replay started at a snapshot once it was 3 s old.
- **Fix:** Replay starts at a snapshot only after the numbered stops before it have expired. Writing the stops into snapshots would have needed their times in a new field.
- **Test:** `AuditRecorderTest.ReplayStartsAtASnapshotOnlyAfterEarlierNumberedStopsExpire`.
- **Cost:** The store keeps, and a starting controller replays, up to 6 s more of the log; not measured.
