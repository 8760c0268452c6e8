# Later small plays starved a queued large title

- **Finder:** the model tester of the log's record
- **Symptom:** Without a fault, 78 later plays were admitted on three full origins while a play with ten times their rate
  timed out in the queue.
- **Cause:** A play needs an origin and a backup origin, but closed only the link in whose queue it was, and reopened that
  link when it moved. Later plays could also enlarge the spare of an awaited link.
- **Fix:** A request keeps later ones off every link that it has waited for, as a primary and as a backup that enlarges the
  spare.
- **Test:** `LaterPlaysDoNotStarveAQueuedLargeTitle` in `tests/admission/closure_test.cc`.
- **Cost:** A link stays closed to later plays while the request waits for its other link, for at most its stated wait.
