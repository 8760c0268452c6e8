# Other viewers behind one address made a failover fail

- **Finder:** the model tester of the runbook. The bound on one viewer's log records caused it.
- **Symptom:** Once the viewers behind a proxy had used their common budget of changes, a failover got 429 and `play` exited with 1.
- **Cause:** The budget ignored `max_streams_per_viewer`, admitted streams had no share of their own, and the library took 429 as final.
- **Fix:** The budget grows with that limit. Past it, each stream has 32 changes, and regains one in 10 s. The library repeats a call
  about its stream after a 429.
- **Test:** `SharedChangeBudgetTest`; `ClientCoreTest.RepeatsAFailoverThatExceedsTheRateOfChanges`.
- **Cost:** One viewer who starts a stream for each entry of the budget can log 33 times as many changes as before, about 17 a second.
