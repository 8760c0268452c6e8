# A drop of the origins removed a shared link's older limit

**Finder.** The model tester of the shares, by reading.

**Symptom.** None was observed. A link that had really dropped, and then got a false limit from its origins' drop, returned to its configured rate.

**Cause.** `ForgetLimitSince` reset the limit instead of undoing the recent decreases.

**Fix.** The estimator keeps the limit from before each decrease, until the limit rises.

**Test.** `LimitCorrectionTest.ForgettingRecentDecreasesKeepsAnOlderLimit`.

**Cost.** None.
