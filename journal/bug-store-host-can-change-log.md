# A stolen store host, or 0.1.1's files, can change the log

**Finder.** The project's documents recorded it.

**Symptom.** A store's certificate, and until the upgrade steps any certificate of 0.1.1, can write to etcd.

**Cause.** etcd trusts each member, and 0.1.1 gave every host equivalent credentials.

**Fix.** None is possible in the nodes; origins [have lost their access](role-credentials.md#origins). By reading, not by experiment:

- Signing the values with a controllers' key would stop forgeries only. A member votes and can lead, so it can still delete batches, roll them back or
  return older signed ones, and unsigned values of 0.2.0 must remain valid. Raft does not tolerate a lying member.
- etcd's users and roles restrict clients, not members.
- A retired host of 0.1.1 holds the same secret and token as the running ones, and a certificate of the same authority. Nothing tells them apart until the
  running hosts have new files, and only the operator's machine has the key that issues those.

**Test.** `tests/integration/test_open_store_bugs.py` has an expected failure for each; `test_credential_upgrade.py` shows that the steps end the access.

**Cost.** None.
