# A wrong `playout_us` downgraded other viewers

- **Finder:** the model tester of guards and limits
- **Symptom:** A failover whose clock was 130 s past its offset reserved all that video within one startup, and other streams
  were shed for it.
- **Cause:** The stated clock was limited only by the title's duration.
- **Fix:** A client stalls at the first frame that it lacks, so its clock is at most the next keyframe's time. A later one is
  set to that, and stopped. The keyframe, not the interpolated time, is the bound, because a plan behind the true position
  would stall the client.
- **Test:** `ClockFarAheadOfTheOffsetReservesNoMoreThanARestart` in `tests/admission/closure_test.cc`.
- **Cost:** A wrong clock can still add one keyframe interval of video to a startup.
