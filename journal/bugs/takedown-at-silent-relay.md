# `takedown` and `revoke` succeeded while a silent relay served viewers

**Finder.** The project's documents; the model tester of the settings noted that revoked relays were skipped too.

**Symptom.** A relay that no controller and no origin heard kept serving a cached title after the command had exited with 0.

**Cause.** The command took a relay that was down or revoked for one that had stopped.

**Fix.** It asks each such relay's HTTP listener, from every controller of the shard, and succeeds only if the connection is refused
or the relay has no streams. Otherwise it reports that it is recorded but not in force there. A lease on the relay was rejected: it would end
cached streams when a region loses its uplink, and still misses a relay that hears one isolated origin. Such a relay thus still serves.

**Test.** `test_command_fails_until_an_isolated_relay_has_stopped`.

**Cost.** While a relay's host is switched off, each takedown in its shard takes about 6 s and exits with 1, until that relay is [declared stopped](takedown-at-drained-relay.md).
A firewall that rejects the controllers' connections looks like a stopped relay.
