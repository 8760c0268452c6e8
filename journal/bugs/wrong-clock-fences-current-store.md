# A lost controller stopped the restored cluster's controllers

**Finder.** The model tester of the store's fixes. The fix of `journal/bugs/controller-returns-after-restore.md` caused it.

**Symptom.** The lost store had been created while the clock was a day ahead, and had had a `restore`. Its controller returned after the
documented recovery. The current controllers exited and refused to start.

**Cause.** Creation times order the stores, and a controller accepted a notice in any request, also from a controller whose table was deleted.

**Fix.** A notice in a request stops only a controller whose store has had no restore, and only once its creation time has passed. A notice
in a reply, which comes from a controller of the configuration, acts as before. Ignoring all requests was rejected: a lost controller
whose former peers all have new hosts learns of the restore only that way.

If the lost controller's table was kept, against the procedure, the wrong clock still decided for controllers and nodes. So a backup now has
its store's creation time. `restore` records it in the identity if it is later than its own store's, and that record overrides the clocks
in notices and commands. Raising the new store's creation time instead was rejected: its own controllers would stop each other until they
had read it, and every later store would inherit the wrong time.

Still open: the table is kept, and the backup is older than the lost store or the controller returns before `restore`. The new store then
has no record of the lost one. The procedure ends with a new backup for that reason.

**Test.** `tests/integration/test_store_clock.py`, where the older backup is an expected failure, and `SupersededStoreTest`.

**Cost.** A lost controller whose own store had a restore, and that can poll no current controller, is not stopped. Nodes still ignore it.
A backup has one more field. Commands grow by about 10 bytes only after such a restore.
