# A drain never moved a viewer with a small buffer

- **Finder:** the model tester of the operator's tools.
- **Symptom:** `drain` timed out beside idle relays, for a viewer with 1 MiB of a 2 Mb/s title.
- **Cause:** A drain waited for 2.5 s of video, which a schedule that keeps half of such a buffer never reaches.
- **Fix:** It waits only while the schedule will add over 0.25 s within 10 s, and always for 1 s of video and twice the guard margin.
- **Test:** `DrainTest.MovesViewersWhoseBuffersNeverHoldTheFailoverGuardTime`.
- **Cost:** Such a viewer reconnects with less video than others. Stalls from that were not measured on real networks.
