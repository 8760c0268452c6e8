# A stolen store host, or 0.1.1's files, can change the log

**Finder.** The project's documents recorded it.

**Symptom.** A store's certificate, and until the upgrade steps any certificate of 0.1.1, can write to etcd.

**Cause.** etcd trusts each member, and 0.1.1 gave every host equivalent credentials.

**Fix.** None is possible in the nodes; origins [have lost their access](../role-credentials.md#origins).

An experiment enabled etcd 3.4.23's users and roles on a running cluster with three stores, with a read-only role for a store's certificate:

| Client | Result |
|---|---|
| Common name `controller`, role with write access | Reads and writes over gRPC. The JSON interface refuses every certificate with a common name |
| Common name `store`, read-only role | Its write is denied, but so are adding a member and a defragmentation |
| The certificates that `init` issues, which have no common name | Denied. Both controllers and all stores became unhealthy, and a restarted store did not rejoin |

A supervisor adds its member again at each restart, so it needs etcd's root role, which can write every key. Its host also has the whole log in a plain file.
All host certificates of 0.1.1 have one subject and no common name, so no role can tell a retired relay from a controller. By reading:

- Signing the values with a controllers' key would stop forgeries only. A member votes and can lead, so it can still delete batches, roll them back or
  return older signed ones, and unsigned values of 0.2.0 must remain valid. Raft does not tolerate a lying member.
- A retired host of 0.1.1 holds the same secret and token as the running ones, and a certificate of the same authority. Nothing tells them apart until the
  running hosts have new files, and only the operator's machine has the key that issues those.

**Test.** `tests/integration/test_open_store_bugs.py` has an expected failure for each; `test_credential_upgrade.py` shows that the steps end the access.

**Cost.** None.
