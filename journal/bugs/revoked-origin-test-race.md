# `test_revoked_origin_cannot_read_from_another` failed intermittently

- **Finder:** continuous integration
- **Symptom:** The test found no read token in the catalog reply, before it had revoked anything.
- **Cause:** A controller serves one request of each origin at a time. The test waited for a 200, and then read the body of a
  second request, which can meet the running origin's own poll. In a loop, 22 of 1,500 such requests got that 503. No access
  was granted wrongly.
- **Fix:** The test reads the body of the request that succeeded. Its assertions are unchanged. Two other races are fixed
  likewise: filling a cluster no longer ends at a refusal that only awaits a probe, and added nodes' ports stay reserved.
- **Test:** The test itself.
- **Cost:** None.
