# When a measured rate may be reserved

**Problem.** A link was overbooked in 65 of the 50,000 seeds from 4,000,000. We printed the log records and probes before
each violation, and found these kinds.

| Kind | Example seed | Rule |
|---|---|---|
| A deferral raised the peak of the link that it relieved | 4035039 | Shedding enters the log only below the logged peak |
| A shard raised its load while another was above its share | 4010007 | Each shard announces the most that its log can hold, and the others leave that unused |
| The sampled peak rose by a few bits a second | 4040538 | [The checker was wrong](overbooking-checks.md) |
| A 60 ms window read 125 Mb/s on a link of 87, probably as a relay's queue drained | 4036775 | A backlogged short probe raises nothing, and a standing queue discards earlier results |
| One probe seemed to fill the nodes, and earned a margin of 15% | 4015751 | The margin needs two probes, and no silent origin earns it |
| The last media rate of a silent origin counted as carried | 4045162 | It counts for `limit` only |

Three more rules followed from the stricter checker and from reading. A measurement expires one second after its probe began,
not after it ended. An unreachable origin's is unavailable at once. With several sites and regions, an implicit link has all
paths, because uplinks and downlinks took turns and counted a common backbone's headroom twice.

| Revision | Seeds with an overbooking |
|---|---|
| Before, with the former checker | 65 of 50,000; 15 by a play |
| The first two rules, with the stricter checker | 130 of 51,000 |
| All rules | 7 of 20,000 from seed 7,030,000; none by a play |

The rules for probes were not measured one by one. With four of them disabled, an unfinished sweep of 4,000 seeds already
had 3 overbookings, against 0.

## What failed

- **Forbidding a higher peak in the planner too.** Small clients then lost 1.16 times their proportional quality, against a
  target of 1.1. The order of the log enforces the rule alone.
- **Not keeping `measured` for 3 s after a relay fails.** In 5,000 single-fault seeds, 7 failovers missed their target instead
  of 4, and two seeds stalled instead of one. The rate is still kept.

## Open

All 7 remaining seeds have overlapping faults and a drop of a shared link. In three, such as 7049070, the margin of 15% covered
capacity that the link did not have. In the others, such as 7030809, a window read 14 to 23% above the link. Two remedies were not
tried: padding to the nodes' full rate when the demand needs it, and also bounding a probe's rate by its mean since the first padding.
