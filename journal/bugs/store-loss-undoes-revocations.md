# A loss of the store undid revocations and the newest takedown

**Finder.** The project's documents recorded it.

**Symptom.** After `restore`, a revoked node was accepted, and a title that was taken down in the last 0.25 s played.

**Cause.** Revocations were only in the store, and a takedown reached the origins by a periodic copy after its reply.

**Fix.** Backups and the origins' disks hold the revocations and their undos. `restore` repeats them before it reads any origin's
records. Both commands make their copy before they reply. Origins do not restore them by themselves, because any origin could then revoke any node.

**Test.** `test_revocations_and_takedowns_outlast_a_loss_of_the_store`. A command while no origin runs [fails](command-without-a-copy.md).

**Cost.** A field of backup format 3, and the origins' file `revocations` of version 1. Both commands wait up to 2 s for a silent origin.
