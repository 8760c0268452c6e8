# A reload accepted another authority's revocation list

**Finder.** The model tester of the disks.

**Symptom.** etcd then accepted a retired controller again.

**Cause.** The list was only parsed.

**Fix.** A reload verifies its signature against the store's chain and `ca_file`. Still open: the names and
the chain of a new public certificate are not checked.

**Test.** `test_reload_refuses_the_revocation_list_of_another_authority`;
`test_reload_refuses_a_public_certificate_for_another_name` is an expected failure.

**Cost.** None.
