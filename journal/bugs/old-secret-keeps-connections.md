# Connections of an old secret outlasted its rotation

**Finder.** The project's documents recorded it.

**Symptom.** A node with only the old cluster secret stayed registered, and kept reading media, after the last step of a rotation.

**Cause.** A connection was authenticated only when it opened.

**Fix.** Each process records the key of each connection. When a reload changes a client's key, it proves the new one for
each open connection in a separate exchange that names that connection; both sides close a connection once its key is no
longer accepted. Closing all connections instead was rejected: that looks like a failure of every origin and controller.

**Test.** `test_rotation_disconnects_a_node_that_has_only_the_old_secret`, `tests/net/connection_registry_test.cc`.

**Cost.** A new kind of handshake, `WLN3`, and one handshake for each connection at step 2, for which the reload waits up to 3 s.
A connection with a node of 0.2.0 closes at step 3 and is opened again.
