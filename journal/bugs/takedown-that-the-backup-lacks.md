# A restore lost a takedown that the backup lacked

**Finder.** The developer of the operator's tools, by reading; then reproduced.

**Symptom.** After a loss of the store, a confirmed takedown was not in force, so an `ingest` made the title playable. That happened if the
title had been removed before the takedown, if only an origin that missed the `restore` had its mark, or at a second loss.

**Cause.** The origins know a takedown only as a mark in the title's record. A removed title got no mark, a restored record lost its mark, and
the adoption of a late origin's record wrote no setting.

**Fix.** Every record has the mark while the takedown is in force, and keeps it in a restore. A controller stores the setting before it adopts a
late origin's record. A new mark must raise the revision, which would hide a late origin's newer record. So on a removed, restored record
it raises it by 1 instead of to the time, and the record still counts as restored.

**Test.** `test_restore_repeats_a_takedown_that_followed_the_removal_and_the_backup`, `..._that_only_a_late_origin_has`,
`test_takedown_that_the_backup_lacks_outlasts_two_losses_and_its_undo_a_third` and `RecoveredTakedownTest`.

**Cost.** A `restore` reads all records once more; not measured. As with its other changes, a late origin's takedown yields to an `ingest`
that has changed the title in the new store. A generated title has no record, so its takedown must be repeated by hand.
If the leader marks the published record between the setting's write and the adoption, the takedown holds, but that origin's other changes of
the title are ignored.
