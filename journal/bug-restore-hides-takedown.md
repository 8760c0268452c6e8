# A repeated restore reported no difference for a title that it had taken down

**Finder.** The model tester of the store's fixes. The repetition of takedowns by `restore` caused it.

**Symptom.** The first `restore` heard only an origin that had missed `takedown --undo`, and took the title down. The other origin returned and
published the title again. The repeated `restore` printed "0 differences" while plays got 410.

**Cause.** The differences ignored the takedown of a published title, and `restore` never undoes a takedown.

**Fix.** Partial. `restore` lists a published title whose takedown is in force as `withdrawn`. If it repeats takedowns while an origin is
missing, it says to repeat any undo. The takedown remains until `takedown --undo`. Rejected, by reading the code:

- Repeating takedowns only once every origin answers. The origins replace the marked record with the restored one, which has no mark, so a
  valid takedown would be lost and an `ingest` would make the title playable. That is the worse error.
- Undoing the takedown when a newer record arrives. The setting does not say whether `restore` or an operator wrote it, so this could undo a
  confirmed takedown. It needs a new field.

**Test.** `tests/integration/test_late_takedown_undo.py`; the undo is an expected failure.

**Cost.** A `restore` on a live cluster also lists the titles that are taken down.
