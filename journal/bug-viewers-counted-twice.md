# A failing relay's viewers were counted twice

**Finder:** The model tester of the console.

**Symptom:** After a drop of a relay with 82 streams, its quarantine affected 90.

**Cause:** The count added the viewers that the link had changed to those still on it, and a viewer that was
downgraded in place is in both.

**Fix:** The report counts the overlap in the core, and subtracts it.

**Test:** `ViewerWhoWasChangedAndRemainsOnAFailingRelayCountsOnce`.

**Cost:** One lookup for each changed viewer of a failing node in each report. Not measured.
