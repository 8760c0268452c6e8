# `ingest` answered "unchanged" just after the replicas were deleted

- **Finder:** The model tester of publications, after the first fixes. It was a lead.
- **Symptom:** Plays then got `title_damaged`.
- **Cause:** An origin confirmed a replica from its last scan, which can be seconds old.
- **Fix:** It checks the presence and size of each file first. Overwritten bytes are still found only by the next scan or
  read, because reading a film would exceed the request's timeout.
- **Test:** `AVerificationNoticesADeletedFileAtOnce`.
- **Cost:** One `stat` for each file and confirmation.
