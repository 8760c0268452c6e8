# An origin's old undo overrode a revocation in a later backup

**Finder.** The model tester of the operator's procedures.

**Symptom.** A node was revoked, reinstated, and revoked again while the origins were down. `restore` of a backup from after that left it
accepted.

**Cause.** The copies had no order, so an undo on which the origins agreed always won.

**Fix.** Each state has the Unix time at which a controller read it from the store. A revocation in the backup wins over an earlier undo.
etcd's revisions cannot order them, because they restart with the store.

**Test.** `test_backup_overrides_an_earlier_undo_of_a_revocation`.

**Cost.** A new field in the origins' unreleased file, which they rewrite after any change of a setting or leader. The order is wrong if
the controllers' clocks differ by more than the time from the undo to the revocation.
