# Two traces could share one version

- **Finder:** The model tester of the catalog. It was a lead from reading.
- **Symptom:** Traces that differed by swapped frames had one version, although their bytes differ.
- **Cause:** The version covered the schedules, but not the frame sizes.
- **Fix:** The content hash of a trace title covers its frames.
- **Test:** `TraceVersionTest`.
- **Cost:** A trace that is built again gets a new version.
