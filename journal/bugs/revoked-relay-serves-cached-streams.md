# A revoked relay kept serving its cached streams

**Finder:** The model tester of the guards.

**Symptom:** The viewers of a cached title stayed on a revoked relay, and the controller released their
streams. The relay logged 20 lines a second.

**Cause:** A revocation only closed the control connection, so the relay never learned of it and connected
again every 200 ms.

**Fix:** A controller answers a revoked node with a last command. If that controller has read the whole log, a relay removes
all its streams, which resets their viewers. The node logs it once, and then connects once a second to learn
of an undo. A relay that an attacker controls can ignore the command. At first only the leader's command counted; the model tester of
the settings showed that a relay that reached only the standby then kept its viewers.

**Test:** `test_revoked_relay_ends_the_connections_of_a_cached_title`.

**Cost:** A new field of `NodeCommand`, which a relay of 0.2.0 ignores.
