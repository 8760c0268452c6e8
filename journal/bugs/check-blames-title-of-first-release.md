# `check` reported the plays of a title that release 0.1.1 had ingested as unrecorded

**Finder.** The model tester of the operator's procedures.

**Symptom.** A correct rolling upgrade from 0.1.1 gave 14 `unrecorded_change`.

**Cause.** The checker knew an ingested version only by its publication event, and 0.1.1 logs none.

**Fix.** If the log has a batch of format version 1, an unknown version counts as ingested unless a viewer of the load has played it.

**Test.** `IngestedStreamsTest.ErasesOtherViewersStreamsOfUnknownVersionsAfterAVersion1Batch`.

**Cost.** In such a log, a wrong version in the record of a cache fill or of another viewer is counted as unchecked, not as a violation.
