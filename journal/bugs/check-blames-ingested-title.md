# `check` reported a play of an ingested title as unrecorded

**Finder.** The project's journal recorded it.

**Symptom.** A correct play outside the scenario's catalog gave `unrecorded_change`.

**Cause.** The checker rebuilds schedules from the scenario's titles, and took any other version for a wrong
record.

**Fix.** Streams of a version that a log shows as published are left out and counted in
`unchecked_stream_count`, with a warning. A version that is neither in the scenario nor published is still a
violation.

**Test.** `IngestedStreamsTest.ErasesOnlyTheStreamsOfPublishedVersions`.

**Cost.** Those streams are missing from the checked loads, as they were before.
