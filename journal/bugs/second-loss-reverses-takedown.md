# An earlier undo reversed a confirmed takedown after a second loss

**Finder.** The model tester of the fix in `journal/bugs/restore-hides-takedown.md`, which caused it.

**Symptom.** One origin had the undo of a takedown, and was stopped across two losses of the store. The operator took the title down again
in the second store. After the second restore the origin returned, and the title played.

**Cause.** A takedown of a restored, removed title does not raise the revision to the time, so the earlier undo seemed later.

**Fix.** The mark in a restored record of a lost store is *undated*. Its setting gets the highest revision, so no origin undoes it, and it
overrides a record that precedes every restore. An operator's takedown adds 1 to the revision, so that the origins store the record as a
restored one, and a backup keeps `restored_revision`.

Rejected: raising the revision to the time. That discards a late origin's record after a single loss, so the title stays removed after an undo.

**Test.** `tests/integration/test_takedown_after_two_losses.py`.

**Cost.** If only a late origin knows the undo of a takedown that is restored for a second time, the takedown stays until `takedown --undo`;
`restore` lists it. If the second restore gets the earlier undo, but neither the backup nor an origin that answers has the later
takedown, that takedown is not restored, as before. That case has an expected failure in the same file.
