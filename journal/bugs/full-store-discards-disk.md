# A store member that cannot write discards its disk, so one more lost disk ends the quorum for good

- **Finder:** the model tester of the clients' history.
- **Symptom:** One member's disk was full while another restarted on an old disk. After space was freed, plays got 503 `store_unavailable` for good.
- **Cause:** When etcd exited, its supervisor replaced the member and deleted its data, although it could not store the new copy. The check before that saw only a read-only directory.
  A member that had failed to start also ranked below an empty one for good.
- **Fix:** The supervisor first writes and syncs 64 KiB, and keeps the member if that fails. Once such a write succeeds, its failed starts no longer count.
- **Test:** `test_member_that_cannot_write_keeps_its_disk_for_a_later_quorum`.
- **Cost:** A member that restarts on a disk with under 64 KiB free stays out until the operator frees space; a model tester showed that it formerly rejoined in 1 s,
  in the space of its own data. One more failure then stops the store until that, but loses nothing. A disk that fills during the copy still leaves its member empty.
