# A drop of a small shared link is rarely detected late (open)

- **Finder:** the simulation; [earlier attempts](../../journal/shared-link-measurement.md#the-remaining-late-detections) left 3 of 349 drops.
- **Symptom:** In 800 seeds of `small_backbone_drop.toml` on `rural`, 583 drops overcommitted the link. One, of seed 687, was detected after 1.44 s and cleared after 1.48 s, without a stall.
- **Cause, in that seed:** The drop fell into a long probe, so the next looked like a falling rate. In the third, one site's paths had a least delay of 212 ms and the other's 197 ms. That counts as a queue of their own, so the two
  uplinks were blamed, and the backbone needed two more probes.
- **Test:** `test_a_drop_of_a_small_backbone_is_detected_within_one_second`, an expected failure.
- **Cost:** None, as nothing changed.

| Variant | Drops detected after 0.8 s; 1 s |
|---|---|
| Unchanged | 32; 1 of 583 |
| 70 ms between short probes instead of 140 ms | 19; 2 of 604 |
| A queue of its own must also exceed the others' by an eighth | 32; 0 of 583 |

Neither was kept. The first has more short probes and no fewer late drops. The second repairs that seed and passes the estimators' unit tests, but its constant rests on one seed, it can hide a narrower bottleneck
behind a long queue, and it was not run with real processes.
