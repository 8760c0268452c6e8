# A failing relay's viewers were counted twice

**Finder:** The model tester of the console.

**Symptom:** After a drop of a relay with 82 streams, its quarantine affected 90.

**Cause:** The count added the viewers that the link had changed to those still on it, and a viewer that was
downgraded in place is in both.

**Fix:** The report counts the overlap in the core, and subtracts it.

**Test:** `ViewerWhoWasChangedAndRemainsOnAFailingRelayCountsOnce`.

**Cost:** One lookup for each changed viewer of a failing node in each report. Not measured.

In eight later drops of a relay by 95% or 98% on real processes, the count never exceeded its streams. The first problem appeared
after 0.8 to 2.1 s, and once none was shown from 1.1 to 2.6 s. The 6 s without a problem that the tester saw once did not recur.
