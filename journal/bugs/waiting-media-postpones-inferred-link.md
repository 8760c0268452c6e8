# Media that waited briefly postponed the limit of an unmatched bottleneck

- **Finder:** a model's sweep of the simulated scenario `unmatched_bottleneck`.
- **Symptom:** The overcommitment lasted for over the stated 5 s more often than before [waiting media explained a single late path](full-origin-blamed-on-ingress.md).
- **Cause:** One report of waiting media on an origin with room restarted the 2.5 s after which a link is inferred.
- **Fix:** Waiting media explains the path only while it waits. A relay's ingress behind the only origin never needed those 2.5 s, so it is as protected as before.
- **Test:** `SharedLinkTest.MediaThatWaitsBrieflyDoesNotPostponeAnInferredLink`.
- **Cost:** Behind one of several full origins, a path that is late for 2.5 s can become an inferred link while the media does not wait, as in 0.2.0. Not measured.

Runs of over 5 s, of seeds 1 to 150. None stalled. With the fix they are the same seeds as without the explanation, and the longest still takes 17 s; those were not traced.

| Waiting media | `regional` | `rural` |
|---|---|---|
| Explains nothing | 4 | 2 |
| Restarts the 2.5 s | 10 | 9 |
| Explains only while it waits (chosen) | 4 | 2 |
