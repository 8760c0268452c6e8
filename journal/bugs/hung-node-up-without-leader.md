# A hung node counted as up while its shard had no leader

**Finder.** Recorded in `journal/operator-view.md` as a limit.

**Symptom.** `status` showed it as up until its connection timed out after 3 s.

**Cause.** A controller that does not lead took any open connection as evidence.

**Fix.** It shows the node as unreachable once a keepalive is overdue, after 1.25 s. The kernel measures the silence, so
a pause of the controller itself blames no node.

**Test.** `HungNodeStatusTest`, and `RpcConnectionTest.MeasuresTheSilenceOfItsPeerWhileItRuns`.

**Cost.** None. A leader notices after 0.4 s; matching that would need more keepalives on every connection of a standby.
