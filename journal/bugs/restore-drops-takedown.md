# A restore did not repeat takedowns

**Finder.** The model tester of the operator's procedures.

**Symptom.** After a loss of the store and a `restore`, a repeated `ingest` made a taken-down title playable, with no warning. A restore of
a backup from after the takedown did not name the title, and on a live cluster it called the title `added`.

**Cause.** The restore turned the mark in the record into a removal, and wrote no setting. Its comparison ignored the taken-down titles of
the backup.

**Fix.** Before it writes records, `restore` stores a takedown of each title whose newest record has the mark, unless the store has a
command about that title. A backup also marks removed titles whose takedown is in force, so a takedown outlasts a second loss. The title is
still restored as removed: the other shards learn of the setting by polling, and must not play it meanwhile.

**Test.** `test_restore_repeats_the_takedowns_that_were_in_force`.

**Cost.** New fields in the unreleased backup format 3 and in the reply. `journal/bugs/takedown-that-the-backup-lacks.md` has the cases that this missed.
