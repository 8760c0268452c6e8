# A drop of the only origin was also blamed on a region's downlink

**Finder.** The developer of the links, in a model tester's script.

**Symptom.** After a drop from 300 to 183 Mb/s, `region-0/downlink` got a limit of 60 Mb/s. Its viewers lost more quality, and regained it late.

**Cause.** While TCP recovers, the origin's link is not always full, and its padding to an idle region takes a part. The busy region's paths were late and carried less than the
origin's limit, so nothing explained them.

**Fix.** An origin whose limit falls by 15% counts as full for 1.5 s, while its paths carry 80% of it, so it explains those without a queue of their own. At first it
explained all its paths, and a model tester showed that a shared link that dropped 0.5 s after its origin was detected after 1.8 s. A limit that a link got up to 1.5 s before all its origins' limits fell is removed.
The fix is partial. With a drop of the origin alone, 1 of 6 runs still limited the downlink, to 153 Mb/s, and late delivery limited a healthy ingress in 2. With both drops,
1 of 6 runs detected the second after 1.76 s. Those continue in [the false limit of a downlink](shared-queue-infers-link.md),
[that of an ingress](full-origin-blamed-on-ingress.md) and [the late detection](busy-origin-hides-shared-drop.md).

**Test.** `FalseDropTest.ADropOfTheOriginsIsNotBlamedOnADownlink`.

**Cost.** A shared link that drops together with all its origins, and shows no queue of its own, is limited up to 1.8 s later.
