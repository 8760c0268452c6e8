# After a lost reply, a removal or rename took effect twice

- **Finder:** The model tester of publications, after the first fixes.
- **Symptom:** It undid a later confirmed command, with exit status 0.
- **Cause:** The retry after a 412 noticed a return to its baseline only if every field was equal.
- **Fix:** Once a request has been sent, any new revision ends the command, unless the title already is as the command
  wants it.
- **Test:** `PublicationOrderTest.AChangeWhoseReplyWasLostDoesNotTakeEffectTwice`.
- **Cost:** A command also fails if an unrelated change of the same title falls between its last read and its request.
