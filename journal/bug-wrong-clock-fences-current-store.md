# A lost controller stopped the restored cluster's controllers

**Finder.** The model tester of the store's fixes. The fix of `bug-controller-returns-after-restore.md` caused it.

**Symptom.** The lost store had been created while the clock was a day ahead, and had had a `restore`. Its controller returned after the
documented recovery. The current controllers exited and refused to start.

**Cause.** Creation times order the stores, and a controller accepted a notice in any request, also from a controller whose table was deleted.

**Fix.** A notice in a request stops only a controller whose store has had no restore, and only once its creation time has passed. A notice
in a reply, which comes from a controller of the configuration, acts as before. Ignoring all requests was rejected: a lost controller
whose former peers all have new hosts learns of the restore only that way.

Still open: if the lost controller's table is kept, against the procedure, the wrong clock still decides for controllers and nodes. Both stores
then have a restore and list each other's controllers, so only a record of which store replaced which could order them.

**Test.** `tests/integration/test_store_clock.py`; the case with the table kept is an expected failure.

**Cost.** A lost controller whose own store had a restore, and that can poll no current controller, is not stopped. Nodes still ignore it.
