# Three checks failed runs that kept every promise

- **Finder:** simulation seeds 4015910, 4021985 and 4047913.
- **Symptom:** A release "after 16.3 s" came 9 s after the admission. A viewer that had played again was reported as not playing. Shares "summed to 0.94".
- **Cause:** The first play had been admitted, rolled back and then queued. The checker ignored only admissions that a rollback returned to the queue, and so
  timed the wait in the queue too. The second viewer had been told to stop once it played, and still awaited the reply of a store with 228 ms of latency.
  In the third run, with a slow store and slow nodes, one of the links always had a transfer in flight.
- **Fix:** The checker ignores an admission that is rolled back to either state. The recovery check remembers whom it has stopped; such a viewer must still finish.
  Each link's shares must sum to 1 at some time, but no longer all at once.
- **Test:** `ViewerCheckerTest.TimesNoReclaimFromAnAdmissionThatWasRolledBackBeforeThePlayWasQueued`. The other two have none of their own.
- **Cost:** None. The changes were made by the model that traced the seeds, and have had no second review.
