# A million viewers at 5 Mb/s

**Questions for separate machines.** One machine ends at a few tens of thousands of viewers. How many of `scenarios/next_target.toml`'s million play through its release and the loss of a rack, and what stops
the rest? A fifth of it (two regions, with the whole load of each) first shows what a region costs, and whether one shard carries two of them.

**Answer.** Ten shards admitted 1,011,571 of 1,018,576 plays, and **962,928 played at once, but not without stalls**. Up to 862,000 playing, 1.4% of the viewers had stalled; when the rack failed, 7.8%; at the end, 24%.
The CPU time of the relays' and viewers' hosts stops it, first in the largest regions. The control plane does not: ten leaders and their standbys used 3 cores for their core threads.

## Runs

TLS, `regional`, `byte_scale` 1/128, three relays on each host of four cores, one run each. A client's buffer is 64 or 128 KiB at that scale, and a mean frame has 163 bytes.

| Size | Machines; cores | Commit | Shards | Steal | Most playing | Before the rack fails | After it |
|---|---|---|---|---|---|---|---|
| A fifth, 3,000 titles | 48; 190 | `f0165d40` | 1 | 12% | 180,947 | Collapsed by itself at 140 s, in [a storm of handshakes](reconnection-storms.md) | 109,000 played |
| The same | 48; 190 | `ca8a410e` | 2 | 3% | 199,173 | None refused; 21 stalls | The region collapsed, and 120,000 played. The other region refused nothing |
| Whole, 60,000 titles | 214; 812 | `8420853e` | 10 | 7% | 962,928 | 79,280 viewers stalled; 3,361 refused | 833,511 played at the end; 246,229 viewers had stalled |

The whole run had 965,129 stalls, 2,688 late failovers, 82 late replies to queued plays and 9 overflows of a client's buffer. No link was overbooked, no admission lost, and no frame wrong.
The overflows struck six viewers. The three that were looked at had failed over after a silence, and overflowed in the same scene; the cause is not traced.

## Where the time goes

| Phase, ms | Limit | p50 | p90 | p99 |
|---|---|---|---|---|
| Handshakes, with any wait for a retry | 40 | 53 | 129 | 14,460 |
| To the decision | 34 | 79 | 149 | 285 |
| To the first frame | | 70 | 135 | 366 |
| Total | 104 | 204 | 423 | 14,965 |

The median is twice its limit. 66% of the plays were redirected to the relay with their title's window, which costs a second handshake.

| Hosts, at 110 to 130 s | Cores | User | Kernel, with the tunnels | Stolen | Idle |
|---|---|---|---|---|---|
| Relays | 400 | 62 | 145 | 36 | 156 |
| Origins | 80 | 10 | 37 | 10 | 23 |
| Controllers | 60 | 9 | 13 | 6 | 32 |
| Stores | 24 | 2 | 3 | 4 | 16 |
| Viewers | 240 | 53 | 97 | 16 | 74 |

The last ones were on slower machines at first: single load hosts were up to 1.5 s late, and their plays had a median of 8 to 10 s. From 130 s on they had more work. The largest region had 118,499 viewers, 16% over the mean,
and 86% of all refusals. At 150 to 160 s, five of the ten busiest hosts ran relays, with under 0.5 idle cores and about 7 threads waiting, while the relays' hosts had 163 idle cores in all.

## What stands in the way

| Limit | Measurement |
|---|---|
| A relay's CPU time is not reserved | A host of four cores saturates near 11,000 viewers. The rack's loss then offers its region's other hosts half as many again, and their handshakes. Only 4,669 failovers completed |
| The kernel's share | 70% of the relays' CPU time, for one small write and its acknowledgement at a time, through tunnels |
| The capacity meter reads each viewer's socket | 15 cores beside the workers' 46 |
| One shard cannot take 10,000 plays a second beside a million streams | [The control plane's runs](final-measurements-0.4.0.md) |
