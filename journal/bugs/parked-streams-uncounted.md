# `status` counted parked streams under no state

**Finder.** A model developer.

**Symptom.** For up to 3 h, a parked stream looked like a playing one in the totals.

**Cause.** Only queued, paused and suspended streams had a count.

**Fix.** `status`, the API, the console and the metrics count them.

**Test.** `test_parked_stream_is_counted`.

**Cost.** None.
