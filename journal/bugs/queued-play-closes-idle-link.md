# A play that waited for its relay closed an idle origin to all regions

- **Finder:** the model tester of the ledger.
- **Symptom:** With the origin at 27%, 25 of 25 plays of an empty region were refused for the reason `queue`.
- **Cause:** Since [the fix of starved titles](later-plays-starve-queued-title.md), a request closed every link that it had ever waited for until it left the queue.
- **Fix:** A link for which the oldest such request no longer waits is closed only while it lacks room for twice that request's rate. That is evaluated at each maintenance.
- **Test:** `ClosureTest.PlayThatWaitsForItsRelayDoesNotCloseAnOriginWithRoom`. `LaterPlaysDoNotStarveAQueuedLargeTitle` is unchanged.
- **Cost:** A burst of later plays can take that room within one maintenance interval, and the request then waits for it again.
