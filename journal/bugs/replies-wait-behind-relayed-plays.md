# The replies to admitted plays waited behind other plays

- **Finder:** `scenarios/full_size_burst.toml` on 128 machines, at `2ccfb0bd`.
- **Symptom:** No viewer got an admission from 4 to 16 s, although the log has 27,000 plays in the first 10 s. It also has 128,000 `overloaded`
  refusals, which the core logs only for plays that are over 5 s old when they reach it. The core used 0.3 cores.
- **Cause:** The queue of a controller's `calls` thread had no bound but the relays' windows, which hold 76,800 plays for 300 relays. Where these
  threads are slower than the core, the core's queue never fills, so nothing sheds a play and no window halves. A reply passes through the same queue twice.
  Once the delay exceeded a client's 4 s timeout, the relay cancelled the call, discarded its reply, and sent another play in its slot.
  The clients' doubled timeout of 8 s fits the end of the gap: the sampled replies at 18 s had taken 5 to 8 s.
- **Wrong guess:** One of that day's commits. The run at `f0165d40`, on other hosts, had the same queue, and stayed just below the timeout:
  its p95 from connection to decision was 3.4 s. No comparison of the two builds on one host was made.
- **Fix:** A `calls` thread refuses a play with `overloaded`, before it parses the body, if the play has waited 500 ms in that thread's queue. The relay then halves its window.
- **Result:** `bench-control --relay-calls` on six cores, with 300 relays, 3,000 titles and 30,000 plays a second for 15 s. The `calls` threads shared one core
  with busy loops. The emulated viewers have a timeout of 10 s, and do not repeat a play. The builds ran alternately.

| Busy loops | Admitted before | Their p99 | Admitted after | Their p99 |
|---|---|---|---|---|
| 15 | 336; 3,587; 23 | 10.1 to 10.3 s | 39,161; 49,928; 33,021 | 1.9 to 2.2 s |
| 4 | 130,356 | 1.6 s | 129,125 | 1.9 s |
| None, and 120,000 plays within 1 s | 15,885; 21,135 | 2.0 to 2.7 s | 20,806 | 1.6 s |

- **Test:** `RelayedCallServerTest.ShedsOnlyThePlaysThatWaitedInItsQueue`.
- **On separate machines:** 95% of the burst then played [after 11 s instead of 38](../full-size-release.md), on other hosts.
- **Open:** Why the threads were slow there is unmeasured. They read and verify each of
  the 60,000 titles at its first play, and waited 0.6 cores for CPU time. Other calls than plays are not shed in this queue.
