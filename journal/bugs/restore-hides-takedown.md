# A repeated restore reported no difference for a title that it had taken down

**Finder.** The model tester of the store's fixes. The repetition of takedowns by `restore` caused it.

**Symptom.** The first `restore` heard only an origin that had missed `takedown --undo`, and took the title down. The other origin returned and
published the title again. The repeated `restore` printed "0 differences" while plays got 410.

**Cause.** The differences ignored the takedown of a published title, and `restore` never undoes a takedown.

**Fix.** `restore` lists a published title whose takedown is in force as `withdrawn`. A restored setting states the revision of the record
that it came from, and an operator's command states none. A newer record without the mark undoes only a restored takedown, and only if
that record replaces the restored one, which proves that it is from the lost store. The write is conditional on the setting's key, so it
cannot undo an operator's concurrent command.

Rejected: repeating takedowns only once every origin answers. An origin may never return, and an `ingest` would meanwhile make the title playable.

**Test.** `tests/integration/test_late_takedown_undo.py`, `RecoveredTakedownTest`.

**Cost.** A new field in the stored settings. A `restore` on a live cluster also lists the titles that are taken down. A stolen origin that is not
revoked can undo a restored takedown, as it could have hidden it from the restore; a repeated `takedown` prevents that.
