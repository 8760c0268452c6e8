# A retired host reached etcd with its certificate from before a renewal

**Finder.** The model tester of the guards.

**Symptom.** After a renewal and a later removal of the host, etcd still accepted its first certificate.

**Cause.** `init` revoked only the file in `hosts/`, which a renewal deletes.

**Fix.** `init` keeps a copy of each certificate that etcd accepts in `issued/`, and revokes all that give a
host more access than it now needs. The tester's script uses an origin, which no longer has such a
certificate; the test uses a controller.

**Test.** `test_retired_host_loses_the_store_with_every_certificate_that_it_had`.

**Cost.** Certificates that were deleted before the first `init` of this release remain unknown.
