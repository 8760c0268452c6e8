# A late origin's replacement or removal had no event

**Finder.** The model tester of the operator's tools.

**Symptom.** An origin that had missed the `restore` replaced or removed a title on its return. The last `publication` event still stated the
restored version.

**Cause.** The route for origins' reports adopted their records without tracking or reporting events.

**Fix.** It stores the events with the records, reports each adopted record and waits for the log, as the other routes that change publications do.

**Test.** `tests/integration/test_late_origin_changes.py`.

**Cost.** A report that changes a revision waits for the log and writes to the store once more; other reports do neither. Not measured.
