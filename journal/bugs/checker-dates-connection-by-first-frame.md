# The checker dated a connection by its first frame

- **Finder:** the checker, in [run F at the full size](../full-size-with-failures.md#other-violations) and in a run on 48 machines (P7).
- **Symptom:** One viewer in each "was served by a relay which was not its relay in the log". Their load processes were up to 2.5 and 3.1 s late.
- **Cause:** In the second run, the log named that relay at 133.8 s, in reply to the viewer's call, and another at 135.5 s. The viewer read the reply's first frame at 138.7 s, and the checker looked back only 3 s from there. Run F's log was not saved.
- **Fix:** A `connected` event has the time since its media request, and the 3 s count from that request. A relay that serves a request which was sent over 3 s after its replacement is still a violation.
- **Test:** `ViewerCheckerTest.JudgesAConnectionsRelayFromTheTimeOfItsRequest`.
