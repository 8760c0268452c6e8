# An older request undid a confirmed publication, rename or removal

- **Finder:** The model tester of the catalog.
- **Symptom:** A `PUT` that had waited at a paused controller replaced a later version, whose files were then deleted. A
  replacement wrote back the name that it had read before its encode. `PATCH`, `DELETE` and `restore` were unconditional
  too.
- **Cause:** No change stated what it expected to overwrite, and the client repeats a request on another controller
  after a timeout.
- **Fix:** Each change states the revision of the record and the fence of the store, and gets 412 if either differs. The
  revision alone is not enough: a later command that answers "unchanged" writes nothing. Writing for each unchanged
  title would cost one transaction for each title of an archive, so each command changes one fence when it starts. After
  a 412 the client reads again, keeps the texts that it does not set, and fails if another command has set what it sets.
  A deadline was rejected because it needs synchronized clocks, and a request ID in the record because 0.2.0 refuses a
  new record format.
- **Test:** `PublicationOrderTest`.
- **Cost:** One store write for each command and about eight reads for each title; not measured. Two new routes. An
  `ingest` or a controller of 0.2.0 still makes unconditional changes. A wrong token or an unreachable store now fails
  before the encode.
