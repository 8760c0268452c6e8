# A revoked node could still probe

**Finder.** The project's documents recorded it.

**Symptom.** A revoked relay or origin could pull padding from any node, and forward false capacities through it.

**Cause.** All relays and origins share the key of probes, so a probe named no node.

**Fix.** The leader gives each node a token for each peer, signed with that peer's own key. The client appends it to its key
path, which a node of 0.2.0 accepts too. Relays now also get the revoked names, and every node closes and refuses their probes.
A shared key that changes with each revocation was rejected: all probes would reconnect at once.

**Test.** `test_revoked_relay_cannot_probe`.

**Cost.** A field of `NodeCommand`, and one HMAC for each entry of a peer list on the core thread; not measured. While a node of 0.2.0
is connected, probes need no token.
