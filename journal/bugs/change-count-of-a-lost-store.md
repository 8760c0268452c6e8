# An origin that missed the loss of the store could skip title changes

**Finder.** The model tester of the operator's procedures, from reading.

**Symptom.** In a test of the title store, a reader with the count of the lost store got one of the two records of the new one.

**Cause.** Each store counted its changes from 0, so the old count looked valid.

**Fix.** A store's count starts at the Unix time in microseconds. An old count is then out of the retained range, and its reader gets all
records.

**Test.** `ChangeCountTest.ACountOfALostStoreSkipsNoChangeOfTheNewOne`.

**Cost.** None: released nodes accept any count.
