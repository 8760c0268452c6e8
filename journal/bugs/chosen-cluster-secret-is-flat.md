# A chosen cluster secret gave every host the root secret

**Finder.** The model tester of the operator's procedures.

**Symptom.** After a rotation to a line in `cluster_secret.next`, each relay had the whole secret, and during step 2 `ingest` got 401.

**Cause.** Any text without the header of a key file is a flat secret.

**Fix.** `init` rewrites a flat `FILE.next` as a key file whose root is that text. `rotate` does not, since nodes may have loaded the flat
value from release 0.2.0.

**Test.** `test_hosts_get_only_their_own_keys_of_a_chosen_cluster_secret`.

**Cost.** If release 0.2.0 has taken step 1 with a chosen secret and `init` runs again, the hosts need its files and a reload before step 2.
