# A drop of most relays' ingress gave the uplink a limit

- **Finder:** a model developer of the links.
- **Symptom:** After the ingress of most relays dropped at once, the implicit uplink kept a limit about 11% below their sum, which removed more quality than the drop required.
- **Cause:** Path probes ended before the relays' own probes, and padding between relays took a part of their links. Such a limit was forgotten only from 90% of the relays' new limits on.
- **Fix:** If the relays' limits fall so far that the probe would have been ignored (85%), the link's decreases of the last 1.5 s are undone. A relay's failure does not count as such a fall.
- **Test:** `FalseDropTest.ADropOfTheRelaysIsNotBlamedOnTheBackbone`, and the test after it. In 14 simulated 40% drops of four relays on `rural`, 4 gave the uplink a limit. One of those lasted before the fix, and none after.
- **Cost:** None measured. The limit still exists until the relays report, and a leader does not know the limits of another shard's relays.
