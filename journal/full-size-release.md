# The full size at the release

**Questions for separate machines.** Since [the previous runs](full-size-with-failures.md), a failover [costs the leader less](cheap-failovers.md), stalled viewers [keep their connections](reconnection-storms.md),
copies open before the origins fill, and a limit [rises only after a sustained offer](buckets-and-handshakes.md). One machine shows none of that at this size. Does the full size now hold through the same faults, and does a site's limit survive a token-bucket shaper?

## Runs

128 machines with 478 cores, TLS, `regional`, `byte_scale` 1/16, one run each. Steal is that of the median relay host, and of the one at the 90th percentile. The first fault is at 210 s or later.

| Run | Scenario | Commit | Steal | Most playing | Refused; queued | Viewers stalled before the faults | Violations |
|---|---|---|---|---|---|---|---|
| H | `full_size`, then an origin's and a site's drop | `2ccfb0bd` | 5%; 30% | 231,964 | 150; 23 | 423 | 821, all stalls |
| I | `full_size_burst` | The same | 10%; 35% | 118,801 | 2,343, all admitted on a retry; 850 | 5 | 5, and **a controller crashed** |
| J | As H, with five shards | The same | 5%; 26% | 232,029 | 51; 3,119 | 1,785 | 3,261 |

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
