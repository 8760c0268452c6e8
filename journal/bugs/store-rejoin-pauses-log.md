# A store follower that returns from a power loss pauses the log (open)

- **Finder:** the model tester of request histories.
- **Symptom:** A follower lost power under 20 seeks a second and returned after 3.5 to 5 s. The log paused for up to 2.8 s from its rejoin,
  54 to 57 of 400 seeks got 503 `store_unavailable`, and a vanished viewer was released after 18.6 s instead of 15 s. No write was lost.
- **Cause:** A host without power resets no connection, so the send buffers of the etcd leader's two Raft streams to it fill, and their writers block.
  `ReplaceEtcdMember` then removes the former member, and etcd 3.4.23 waits for those writers in its apply loop. A goroutine dump of the leader during
  the pause had `applyConfChange`, `Transport.RemovePeer`, `peer.stop` and `streamWriter.stop` on one stack, and both `streamWriter.run` in a socket write.
  The sockets held 28 and 36 kB after four retransmissions, with the next due in 1.3 s. A write ends when a retransmission gets a reset, or at etcd's
  write timeout of 5 s. With less traffic the buffers fill later, so other down times can probably trigger it too, as can a restart right after a partition.
- **Tried:** Before the removal, wait for up to 5 s until `etcd_network_peer_sent_failures_total` for the former member rises in the leader's `/metrics`.
  etcd then sends by single requests, so its message stream is closed. In 8 of 8 runs (`ideal`, `regional` and `rural`, 10 to 60 seeks a second, down for 3.5 to 5 s)
  the log paused for at most 0.31 s and no seek was refused. The member waited 1.4 to 3.0 s.
- **Fix:** None. That attempt was not kept:
  - It delays every ordinary rejoin: by 42 to 142 ms, or by 33 to 50 ms if a linearizable read prompts the leader's next heartbeat.
  - The counter says nothing about the second stream, which carries the entries, and the wait depends on the names of etcd's metrics.
  - The store has no spare member during the wait.
- **Not tried:** Each supervisor polls the others every second, and could report in `/v1/store/state` which of them timed out instead of refusing the connection.
  Only such a member would have to wait.
- **Test:** `tests/integration/test_store_power_loss.py`, an expected failure. No seek succeeded for 3.0 and 3.1 s in two runs; it passed with the attempt.
  It is not strict, because it depends on TCP's retransmission times.
- **Cost:** None.
