# After a 99% drop, resumed streams stalled behind a second queue

- **Finder:** the drop matrix, in simulation.
- **Symptom:** The only origin lost 99%. In 9 of 48 runs on `ideal` and `rural`, under `profile` and `peak`, one viewer stalled. In the traced runs that was 12 to 14 s after the drop.
- **Cause:** In three of four traces, a suspended stream had resumed as soon as [the link's reported queue](../deep-drop-backlog.md) should have drained, and its first bytes took over 1 s. The streams that
  kept playing had requested more meanwhile, which probably formed a second queue.
- **Fix:** The link takes no added load for twice its reported queue. The same 48 runs then had one stall; that build also had changes of the link estimator.
- **Not fixed:** In that run a stream that was never suspended stalls for 0.6 s, after its client has timed out and changed its relay. The queue there is about 10 s, and the check for late streams counts at most 4 s of it.
- **Test:** `RenegotiationTest.ResumesNoStreamUntilALongQueueHasDrained`. `test_a_drop_of_99_percent_stalls_no_stream_that_it_does_not_suspend` is expected to fail.
- **Cost:** Suspended viewers resume up to 9 s later, if the queue exceeds 1 s.
