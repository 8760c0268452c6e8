# `restore` believed a revoked origin's outdated revocations

**Finder.** The model tester of the revocation fixes.

**Symptom.** After a loss of the store, `restore` revoked a node again whose revocation had been undone.

**Cause.** A revoked origin gets no later [copy of the revocations](store-loss-undoes-revocations.md), and any origin's word sufficed.

**Fix.** An undo holds if the origins that nobody lists as revoked agree on it.

**Test.** `test_restore_ignores_the_outdated_revocations_of_a_revoked_origin`.

**Cost.** None.
