# A late origin's takedown discarded the origin's own record

**Finder.** The developer of the fix in `journal/bugs/takedown-that-the-backup-lacks.md`, which caused it, by reading. A model tester reproduced it
with up to 52 of 60 titles.

**Symptom.** Only an origin that missed the `restore` knew that a title had been taken down and removed. After its return and
`takedown --undo`, the removed title played.

**Cause.** A controller stores the setting before it adopts the record. If the leader marked the restored, published record in between, the
revision advanced and no recovered record could replace it. A repeated `restore` had the same race.

**Fix.** The controller first removes the title, as the adoption will, without changing its revision. A mark on a removed, restored record
does not prevent the adoption. After a crash between the writes, the origin repeats its report.

**Test.** `LateTakedownTest`, which marks the record between the two writes.

**Cost.** One more read of the store for each recovered takedown, and a write if the title is published; not measured.
