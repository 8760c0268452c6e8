# Replacing both controllers in turn lost the audit record

**Finder.** The model tester of the operator's procedures.

**Symptom.** A new controller's `/healthz` succeeded while it lacked 30,000 batches. The operator replaced the other, and no event remained.

**Cause.** The health check ignored the archive's gaps.

**Fix.** A standby is unhealthy, and `status` reports it, until it has every batch that the store or another controller may have. A leader is
unhealthy only while batches arrive, because a proxy must keep sending it viewers while the other controller is down. The recorder's thread publishes the
count, so the check does not wait for the archive's disk.

**Test.** `test_standby_is_unhealthy_until_it_has_the_audit_archive` and `AuditRecorderTest.*Incomplete*`.

**Cost.** A replaced controller is healthy later: the tester measured 3.7 s for 80 MiB. A standby with a full disk is unhealthy.
