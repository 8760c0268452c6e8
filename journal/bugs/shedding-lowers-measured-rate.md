# A failover chased a measured rate that fell with each downgrade

- **Finder:** simulation seed 4000174, and formerly 4008948.
- **Symptom:** After a relay's failure, one failover waited for 1.4 s, its viewer stalled for 2.1 s, and the other streams lost 28% of the link's load.
- **Cause:** Probes proved less than the logged load, so `measured` only covered that load. The other streams shed load for the failover, but the wait list tried the
  failover before them, and only in the next tick after them. By then `measured` had fallen to the new load, and the next round began.
- **Fix:** The changes that shed load for a failover go through the wait list, which tries the skipped changes again after the others. Both then enter the log in
  one batch, whose peak does not exceed the former one. [Holding `measured`](../failovers-and-measured-capacity.md) instead had overbooked links.
- **Test:** `FailoverTest.AFailoverIsLoggedInOneBatchWithTheChangesThatMakeRoomForIt`.
- **Cost:** Such a downgrade is logged up to 15 ms later. Changes that relays acknowledge in different ticks can still need another round.
