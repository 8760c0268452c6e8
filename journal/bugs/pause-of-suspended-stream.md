# A viewer who paused while suspended stayed suspended

- **Finder:** the model tester of the clients
- **Symptom:** 45 s after the link had recovered, `status` still failed with "streams are suspended for lack of capacity", and the alert stayed on.
- **Cause:** The pause of a suspended stream changed nothing, and a paused client asks for no media. The stream's floor also stayed in the
  headroom that is kept for resumes.
- **Fix:** That pause parks the stream, as a drop does with a stream that was already paused. A second model tester showed that this alone
  cost the viewer its priority: after a partial recovery, four of six who had paused and resumed got no media. So a resume that does not fit suspends the stream again, and, after a third tester's find, so does a seek.
- **Test:** `suspended_pause_test.cc`, and `KeptConnectionTest.APauseParksASuspendedStreamUntilItsResume`.
- **Cost:** One more log record for such a pause, and one for its refused resume.
