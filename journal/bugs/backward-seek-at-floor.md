# A backward seek at the lowest rendition was refused

- **Finder:** the model tester of the clients.
- **Symptom:** mpv printed `Seek failed` and decoded corrupt data, or got a startup of 44 s.
- **Cause:** The stream's switch to the lowest rendition lay far after the new offset, and counted as already planned.
  Every option therefore had the top rendition up to that switch.
- **Fix:** A player that returns to an offset before its plan loses the splices after the next keyframe.
- **Test:** `StockPlayerPlanTest.AnEarlierOffsetContinuesInTheLowestRenditionFromItsNextKeyframe`.
- **Cost:** None.
