# `declared_burst` plays under 85% of its link

Still open.

- **Finder:** a model's runs of [the drop matrix](../final-matrices.md#what-the-fixes-cost), which had 84.4 to 84.8%. On `9480eef` a burst played 83.7 and 84.0%, and a ramp 84.6 and 84.7%.
- **Symptom:** With no drop and no violation, a full declared link plays up to 1.3 points less than its target.
- **Cause:** An admission must fit `measured`, and the queue of a full link lowers what a short probe proves. In simulated seed 6 on `rural`, `measured` averaged 93.9% of `limit` in the window, and was above 99.5% of it
  for 1% of the time. So admissions come only in the moments after a long probe. That takes the margin to the target, and the titles and requests that a seed draws decide the rest: 3 of 20 simulated runs miss it.

| Trial: seeds 1 to 6 on `rural`, with `--simulate` | Played: mean; range |
|---|---|
| Unchanged | 85.9%; 84.8 to 87.3 |
| A patched controller that takes `limit` for `measured` | 89.6%; 88.4 to 90.6 |
| `wavelength plan`, which has no probes | 90.1%; 89.1 to 91.1 |
| Network `ideal` | 86.1%; 85.3 to 87.2 |
| No seek, pause or early stop | 88.1%; 86.0 to 89.8 |
| 300 s instead of 150, so that the window starts later | 88.1%; 87.5 to 89.0 |

- **Attempt:** That patch meets the target, but admits on capacity that no probe has proven, which [breaks P1](../../docs/promises.md). More long probes would keep a queue on a full link for longer, and
  [their scatter lowers its limit](probe-scatter-lowers-limit.md); they were not tried. The real runs of seed 1 play 1.4 to 1.8 points less than its simulation, which was not traced.
- **Test:** `test_played_share.py`, an expected failure.
- **Cost:** None.
