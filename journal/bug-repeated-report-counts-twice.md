# Each attempt of a numbered heartbeat logged its report again

- **Finder:** the model tester of clients' histories.
- **Symptom:** One stall, reported in two attempts of one heartbeat, gave two `playback` events.
- **Cause:** The report was logged without regard to the call's number.
- **Fix:** The leader keeps the numbers of each stream's last 16 reports, and ignores a report with one of them.
- **Test:** `NumberedCallTest.EachNumberedReportIsLoggedOnceInAnyOrder`.
- **Cost:** 24 bytes for each stream, and up to 64 more for one that reports.
- **Open:** A new leader logs an attempt again, because a `PlaybackRecord` has no number. `ReportIsLoggedOnceAcrossATakeover` is the expected failure, and a fix needs a new field in the log.
  The stream's logged call number cannot serve: a heartbeat would then supersede a pause or a locate that is still on its way (`HeartbeatDoesNotSupersedeAnEarlierCall`).
