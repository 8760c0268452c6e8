# The full size at the release

**Questions for separate machines.** Since [the previous runs](full-size-with-failures.md), a failover [costs the leader less](cheap-failovers.md), stalled viewers [keep their connections](reconnection-storms.md),
copies open before the origins fill, and a limit [rises only after a sustained offer](buckets-and-handshakes.md). One machine shows none of that at this size. Does the full size now hold through the same faults, and does a site's limit survive a token-bucket shaper?

**Answer.** One shard carries 232,000 viewers through a relay's and the leader's failure and both drops, and refuses 0.025% of the plays. Five shards refuse no more. **Neither run is free of stalls, and groups of failures still break P4 and P5.**
What stands in the way is CPU time that single hosts lack: admission knows links, and reserves no CPU time for a stolen core or for the handshakes of a mass failover.

## Runs

128 machines with 478 cores, TLS, `regional`, `byte_scale` 1/16, one run each. Steal is that of the median relay host, and of the one at the 90th percentile. The first fault is at 210 s or later.

| Run | Scenario | Commit | Steal | Most playing | Refused; queued | Viewers stalled before the faults | Violations |
|---|---|---|---|---|---|---|---|
| H | `full_size`, then an origin's and a site's drop | `2ccfb0bd` | 5%; 30% | 231,964 | 150; 23 | 423 | 821, all stalls |
| I | `full_size_burst` | The same | 10%; 35% | 118,801 | 2,343, all admitted on a retry; 850 | 5 | 5, and **a controller crashed** |
| J | As H, with five shards | The same | 5%; 26% | 232,029 | 51; 3,119 | 1,785 | 3,261 |
| K | `full_size_burst` | `8420853e` | 9%; 20% | 119,289 | 0; 0 | 0 | 0 |
| L | `full_size_failures` | The same | 6%; 25% | 212,347 | 13,853, and 67,471 had no answer at the end; 11,339 | 11 | 13,794 |

K and L ran on a second cluster. In I, [replies waited behind relayed plays](bugs/replies-wait-behind-relayed-plays.md) for 14 s, the standby ran out of descriptors, and 95% played after 38 s. With both fixed, that took 11.3 s in K.

H had 600,651 plays. The same scenario had 6,552 and 7,227 refusals before, and 13,374 and 5,757 violations, on other hosts.

## Where the time goes

Run H. The phases cover the whole run, and the cores 200 to 210 s.

| Phase, ms | Limit | p50 | p90 | p99 |
|---|---|---|---|---|
| Handshakes, with any wait for a retry | 40 | 49 | 85 | 731 |
| To the decision | 34 | 95 | 190 | 597 |
| To the first frame | | 0 | 39 | 178 |
| Total | 104 | 153 | 321 | 1,776 |

| Hosts | Cores | User | Kernel, with the tunnels | Stolen | Idle |
|---|---|---|---|---|---|
| Relays | 200 | 24 | 66 | 21 | 89 |
| Origins | 120 | 9 | 35 | 12 | 64 |
| Controllers | 16 | 1.6 | 2.4 | 0.4 | 11.7 |
| Viewers | 128 | 13 | 33 | 9 | 74 |

The median is 1.5 times its limit, and the leader's core thread is 39% busy. The last ones were on slower machines: the two load processes of one host had a p95 of 8 s, where the next had 0.5 s,
and the three slowest relays shared another host.

## What each fault did

| Fault | H, one shard | J, five shards |
|---|---|---|
| One relay | No stall. The run's longest failover took 1.2 s | 1,443 viewers stalled, and the longest failover took 9.8 s. A load process was 0.56 s late then; the cause is not traced |
| The leader | No stall, and one refusal. No play was admitted for 1.0 s | One refusal. 3,071 plays were queued in the 10 s before it; nearly all were admitted later |
| An origin's link | Its limit came 0.4 s after the drop was ordered, was 1% high and then 2% low, and never rose falsely. 173 viewers stalled in those 10 s | 10 stalled |
| A site's link | 19 s later its limit was 3,737 Mb/s behind a shaper of 3,750. The log of its detection was not kept. Two relays had false limits for 6 s. 217 viewers stalled until the end | 5 stalled |
| None, when the origins fill at 220 to 240 s | No refusal | The queued plays above |

## Groups of failures

Run L. Until 210 s it refused 7 of 420,000 plays. Its standby's host lost about half of its CPU time throughout.

| Fault | Result | What stands in the way |
|---|---|---|
| Ten relays of a region, at 210 s | 6,800 viewers stalled within 20 s, and failovers missed 3 s. 86 plays were refused and 4,500 queued. The median decision was normal again after 10 s, where the previous build never recovered | About 7,000 handshakes fall on the region's three remaining hosts. [A smaller reproduction](reconnection-storms.md) shows them starving the workers |
| Two relays, the leader and a store, at 235 s | The starved standby took over. Admissions fell from 2,000 to 1,300 a second, and to 400 after 15 s | Its turns took up to 0.6 s and its appends up to 1.7 s. **That overload did not end**, and no other controller was left |
| A site of ten origins, at 260 s | At most 97 viewers stalled afterwards, and none lost its stream. Almost no play was admitted | The same leader had to move about 50,000 streams |

The run's longest failover took 37 s, and 2,765 took over 3 s. No link was overbooked, and no admission was lost.
