# A command that no origin had stored was confirmed, and lost with the store

**Finder.** The developer of the store, by reading.

**Symptom.** `revoke` or `takedown` exited with 0 while no origin ran. After a loss of the store, `restore` did not repeat it.

**Cause.** The controller ignored the replies to its copies. So it did for a publication, a rename and a removal.

**Fix.** Each of these fails, and stays in force, unless one origin that is not revoked has stored it. If none does within 2 s, all are asked again for 8 s.
A repeated `takedown` sends its record again. A copy on the controllers' disks was rejected, because the recovery sets those aside.

**Test.** `test_commands_fail_until_an_origin_has_stored_them`.

**Cost.** `revoke` exits with 1 while every origin is stopped, revoked or of 0.2.0. An origin of 0.1.1 cannot store a record, and still counts for one.
