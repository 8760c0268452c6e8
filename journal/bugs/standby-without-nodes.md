# A standby at a new address had no nodes, and was reported as healthy

**Finder.** The model tester of the operator's procedures.

**Symptom.** After a controller's replacement at a new address, `status` listed no problem. At the leader's next crash
every play got 503.

**Cause.** Relays and origins read the controllers' addresses only when they start. No document said so, and a standby's
health covered only its replay.

**Fix.** A standby compares its connections with the leader's count of reachable nodes, which each batch already has.
While it has fewer, `/healthz` fails, so `status` lists `controller_down` with the reason. A standby that once had them
all gets 3 s, because the controllers notice a node's start or failure at different times. The takeover rules are
unchanged. `docs/deployment.md` has the procedure. Rereading the addresses at a reload was left out: it is a feature,
and origins also use them for the title records.

**Test.** `tests/controller/core/standby_connectivity_test.cc`, `tests/integration/test_host_replacement.py`.

**Cost.** A restarted standby is healthy only once the nodes have reconnected; they try every 0.2 s. One node that is
cut off from only the standby fails its `/healthz`.
