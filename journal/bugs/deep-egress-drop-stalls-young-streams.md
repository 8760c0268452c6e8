# An egress that loses 85% stalls viewers with little video (open)

- **Finder:** runs of the testbed, with one stalled viewer in each of two.
- **Symptom:** A viewer with about 1 s of video stalls, although its stream moves to another relay.
- **Cause:** The viewer gets a fraction of its rate until the drop is detected and the stream has moved. The relay's report and the viewer's reset also wait in the queue of the dropped link.
- **Test:** `test_an_egress_that_loses_85_percent_stalls_no_viewer`, an expected failure.
- **Cost:** None, as nothing changed.

Each cell is 100 seeds of `deep_egress_drop.toml` on `rural`, whose clients have 1 MiB. Without the drop, no run stalled. With the default buffers, none did at 50 or 300 ms.
We varied the simulated shaper's queue, because the testbed's [holds 0.3 s after such a drop](../uneven-acknowledgements.md#what-remains).

| Longest wait of control messages | Slowest detection | Runs with stalls; stalls | The same, if media slows to 20% of the limit to drain a queue, instead of 65% |
|---|---|---|---|
| None | 0.49 s | 1; 1 | Not run |
| 50 ms, the simulation's own | 0.53 s | 7; 10 | 9; 12 |
| 300 ms | 0.76 s | 86; 279 | 49; 124 |

So the queue causes most stalls, and a network that gives control messages priority avoids them. The faster drain was not kept: it helps only behind a long queue, leaves stalls in half of those runs, and applies to every
drop and every probe, which we did not measure.
