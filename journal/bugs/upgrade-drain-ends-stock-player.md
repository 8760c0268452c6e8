# A drain ended the stock players of release 0.1.1

- **Finder:** the model tester of the operator's tools.
- **Symptom:** After the upgrade of the controllers, a drain moved a player that cannot reconnect.
- **Cause:** Its record has no `cannot_reconnect`, whose absence meant that it can.
- **Fix:** The record states `can_reconnect`, and a stock player without it stays.
- **Test:** `StockPlayerPlanTest.AStreamOfAReleaseThatDidNotRecordItCannotReconnect`.
- **Cost:** One new field of the log. A drain also waits for mpv streams that 0.2.0 admitted.
