# Each attempt of a numbered heartbeat logged its report again

- **Finder:** the model tester of clients' histories.
- **Symptom:** One stall, reported in two attempts of one heartbeat, gave two `playback` events.
- **Cause:** The report was logged without regard to the call's number.
- **Fix:** A `PlaybackRecord` has its call's number. Each controller keeps those of a stream's last 16 reports, and the leader ignores a report with one of them.
  The stream's own call number cannot serve: a heartbeat would then supersede a pause or a locate that is still on its way.
- **Test:** `NumberedCallTest`, also across a takeover.
- **Cost:** A new field in version 3 of the log, which 0.2.0 ignores. 24 bytes for each stream, and up to 64 more for one that reports.
  A snapshot omits the numbers, so an attempt counts again if its leader has started from a snapshot that followed the first.
