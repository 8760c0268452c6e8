# Numbered calls that changed nothing evicted the audit record

- **Finder:** the model tester of the operator's tools.
- **Symptom:** One viewer repeated numbered pauses of its paused streams, and all events of another viewer left an 8 MiB archive.
- **Cause:** The record of such a call's number took nothing from the viewer's budget. Each attempt that arrived before that record was durable added another.
- **Fix:** The record takes an entry, like a change, and further attempts wait for it. Every number is still logged before its reply.
- **Test:** `UnchangedCallBudgetTest`.
- **Cost:** A play with a numbered first locate takes two entries instead of one, so a viewer past its burst of up to 25,000 can start one such stream in 4 s instead of 2 s.
