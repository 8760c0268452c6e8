# The only reachable controller failed its health check

**Finder.** The model tester of the store's fixes. The fix of `journal/bugs/healthy-without-audit-archive.md` caused it.

**Symptom.** A controller returned from an outage and led while its peer's host was silent. It admitted plays, but failed `/healthz` for 28 s.

**Cause.** A leader was unhealthy while missing batches arrived from any source. Each page from the store first waits 1 s for the silent peer.

**Fix.** A leader is unhealthy only while batches arrive and a peer answers. The check protects the peers' disks, which are not being read otherwise.

**Test.** `AuditRecorderTest.LeaderWhosePeerIsSilentIsCompleteWhileItFetchesFromTheStore`.

**Cost.** None. The fetch still waits 1 s for each page, and queries of those batches get 503 until it ends.
