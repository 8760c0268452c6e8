# A title could be published on an origin whose drain had ended

- **Finder:** The model tester of the catalog. It was a lead from reading.
- **Symptom:** `drain` could return while an upload to that origin was in progress. The publication then counted that
  copy.
- **Cause:** The controller accepted any list of origins.
- **Fix:** It counts only origins that are neither drained nor revoked, within the update of the record. `ingest` then
  uploads with a new plan.
- **Test:** `AnUploadToAnOriginThatWasDrainedMeanwhileDoesNotCount`.
- **Cost:** Two store reads for each publication.
