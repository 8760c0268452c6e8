# A resume that waited for the relay undid a later pause

- **Finder:** a model tester of the numbered calls
- **Symptom:** Resume 3 and pause 4 were sent together. The pause was answered, and the stream then played: 40 of 100 times with no fault.
- **Cause:** A resume asks the relay for the position. The pause changed nothing meanwhile, so the resume saw no new generation, and did not check its number again.
- **Fix:** It checks that number when the relay has answered.
- **Test:** `NumberedCallTest.ResumeThatWaitsForTheRelayDoesNotUndoALaterPause`.
- **Cost:** None.
