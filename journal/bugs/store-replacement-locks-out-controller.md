# Replacing a store locked out a controller on its former host

**Finder.** The model tester of the operator's procedures, from reading.

**Symptom.** With the documented steps, `ingest` through that controller failed with "the peer closed the connection" once the stores had
restarted.

**Cause.** The nodes of a host share one certificate, which must be revoked because it can join the store. The steps renewed the
controller's only at their end.

**Fix.** The steps were wrong, and no code changed: that controller now reloads before the stores do.

**Test.** `test_reloaded_controller_keeps_the_store_when_its_former_certificate_is_revoked`, which fails without that reload.

**Cost.** None.
