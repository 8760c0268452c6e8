# A small queued play let later plays overtake a large one

- **Finder:** a model's review of the queue; confirmed by the test.
- **Symptom:** A small and a large play had waited for an origin, and then for their relay. New plays of another region took the origin's capacity that the large one needed (P6).
- **Cause:** Whether the link had room for its former waiters was decided from the oldest alone.
- **Fix:** The link is closed from the arrival of the oldest waiter that lacks room. Waiters are grouped by their rates, so the check does not grow with the queue's length.
- **Test:** `ClosureTest.LargePlayThatWaitsBehindASmallOneKeepsItsTurnOnAnOrigin`.
- **Cost:** Not measured.
