# A deep drop suspends more streams than their floors require

- **Finder:** the drop matrix.
- **Symptom:** A 95% drop of the only origin suspends 98 streams on average, where the floors require 83.
- **Cause:** The count by floors assumes an empty link. But the link must first send its queue, and each stream the frames before its switch keyframe.
- **Not fixed:** These variants ran on ten simulated seeds on `regional`. Those that come near the count stall viewers, which is worse than a stated suspension.

| Variant | Suspended | Stalls in a run |
|---|---|---|
| Unchanged | 98.0 | 0 |
| Rank by the lowest rendition's rate instead of the present floor | 98.0 | 0 |
| No capacity stays free for the link's queue | 96.8 | 0 |
| No `suspend_late_stream` | 91.1 | 0.2 |
| Neither of the two | 84.6 | 2.1 |
| `suspend_late_stream` after the first half of `suspend`, so that the largest streams go first | 104.2 | 0 |
| A last pass that undoes each suspension which the link no longer needs, smallest first | 97.9 | 0 |
| That pass, with a new choice of the deferral for each stream | 97.8 | 0 |
| That pass and choice, and the later `suspend_late_stream` | 97.7 | 0.2 |

The undo pass restores almost nobody, so the greedy choice leaves no slack: the excess comes from the link's queue.

- **Test:** `test_a_deep_drop_suspends_only_what_the_floors_require` is expected to fail. The third row was not kept, because [it stalled viewers](../deep-drop-backlog.md) in other drops.
