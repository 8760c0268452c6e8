# A refused play ended a parked stream

- **Finder:** the model tester of the players.
- **Symptom:** At `max_streams_per_viewer`, a play that was then refused had ended that viewer's parked stream.
- **Cause:** The parked stream was ended before the play was planned.
- **Fix:** The limit is checked without parked streams, and one of them ends after the admission is durable, also from the queue.
  A parked stream's own return is refused with 429 while other streams fill the limit.
- **Test:** `ParkedStreamTest.RemainsAfterARefusedPlay` and `AdmitsOnlyOneOfTwoPlaysAndItsResume`; `test_refused_play_leaves_a_parked_stream`.
- **Cost:** A player that resumes by reading, while its viewer's play is queued, is not checked against the limit.
