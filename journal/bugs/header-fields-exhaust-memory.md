# Many short header fields held 1 MiB for each connection

**Finder.** The model tester of the guards.

**Symptom.** A header of 64,000 bytes in 16,000 empty fields got 200, and its idle connection kept over 1 MiB.

**Cause.** The limit counted only names and values, Beast's own limit applies to each call, and the session
kept the fields until its next request.

**Fix.** The parser counts the header's bytes across calls and allows 128 fields. Either excess gets 431. A
session frees its request after the response.

**Test.** `RequestContainmentTest.HeaderLimitsHoldForAnySegmentation`.

**Cost.** A request with more than 128 fields is refused.
