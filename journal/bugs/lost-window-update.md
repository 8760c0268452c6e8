# A lost window update stopped a viewer's media for 3 s

- **Finder:** the model tester of [the fix for closed windows](vanished-with-closed-window.md), which caused it
- **Symptom:** With a shim that emulates a kernel before 6.15, readers with small buffers and 0.5% of loss waited 2.7 to 3.4 s for a byte.
- **Cause:** There the relay leaves the socket empty, so TCP sends no window probes. The first keepalive came after 3 s.
- **Fix:** On such a connection it comes after 1 s.
- **Test:** `ClosedWindowTest.WritingWithinTheWindowSendsAKeepaliveAfterOneSecond` checks the option. No such kernel was run.
- **Cost:** One keepalive a second for each paused viewer, as from 6.15 on.
