# A takedown after a restore discarded a late origin's replacement or removal

**Finder.** The model tester of the operator's tools.

**Symptom.** Only origins that missed the `restore` knew that a title had been replaced or removed. The operator repeated its takedown, as the
recovery steps say. After the origins' return and `takedown --undo`, the former version or the removed title played, and the replacement was deleted.

**Cause.** The mark raised the revision of the restored, published record to the time. No recovered record could then replace it.

**Fix.** That mark has the revision `restored_revision` + 1, and the record stays a restored one. A recovered record that replaces it inherits the
mark and keeps its current version, so the takedown deletes no file. Because the mark is no longer dated, the restored settings of a later store order every
change that followed a restore above those that followed none. After a second loss, an undo in the second store thus reverses the takedown, and a record of the first does not.

**Test.** `tests/integration/test_late_origin_changes.py`, `RepeatedTakedownTest`.

**Cost.** No new field or request. The open case of `journal/bugs/second-loss-reverses-takedown.md` is wider: the only origin that the second restore hears may have
any change that the first restore missed, not only an undo. A second model tester showed that the takedown is then also lost if the second restore hears of it, when the cluster
had an earlier restore or the second backup is a later one of the first store. `test_takedown_after_the_restore_outlasts_a_second_loss` is the expected failure.
The fix was kept, because the former bug needs one loss of the store and this one needs two. Preferring the mark was rejected, by reading: its record cannot be told from
one that was later undone, so an ordinary restore would reverse that undo.

**Still open.** If the takedown is also undone before the origins return, their record is discarded, as after an `ingest`.
`RepeatedTakedownTest.ALateRemovalIsAdoptedAfterTheUndo` is the expected failure. An undated undo was rejected, by reading: a late origin's earlier takedown would
then remove the title that the operator has just allowed, and would win after a second loss.
