# Padding between relays was taken for a bottleneck of the uplink

**Finder.** The fault matrix on `rural`.

**Symptom.** With full relays and no shaped uplink, `site-0/uplink` got a limit of 67 to 81% of their ingress in 12 of 36 runs. Those admitted 500 to 680 viewers instead of about 700.

**Cause.** The relays' own probes pull padding from each other. With a path probe, that fills their ingress while the origins count only 73 to 84% of it, and all connections
have a queue.

**Fix.** Relays report the total that their ingress has carried in the last 200 ms. A long probe ignores a region whose relays report 93% of their limits. Then 2 of 22 runs
had such a limit, one of them while a relay was cut off from the origins. A leader has no such report from another shard's relays.

**Test.** `FalseDropTest.RelaysThatOtherRelaysPaddingFills...`.

**Cost.** A new field of `LinkCapacity`, which relays of 0.2.0 leave 0.
