# An older `ingest` replaced a title that a later one had found unchanged

**Finder.** The model tester of publications.

**Symptom.** `ingest old.mp4` runs for hours. Meanwhile `ingest current.mp4` of the same title answers `unchanged`. The
older command then replaces the title, with exit status 0.

**Cause.** `unchanged` wrote nothing, so the older command saw no change. The same held for a name or description that
was stated again, and for the version if the later command changed only the name.

**Fix.** A command that finds a field as it states it writes the store's revision at its own start to
`title-confirmations/ID`. A command that began earlier cannot change that field. Raising the record's revision was
rejected: it cannot order commands by their start, so a nightly scan of the archive would fail every replacement that
began after it, and each node would reload every record.

**Test.** `PublicationConfirmationTest`, and `test_an_unchanged_answer_stops_an_older_running_ingest`.

**Cost.** One store transaction for each unchanged title, one more key for each such title, and one more store read for
each read or change of a publication. Controllers and `ingest` of 0.2.0 neither write nor obey confirmations.
