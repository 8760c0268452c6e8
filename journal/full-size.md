# Where the time goes at the full size

**Question for separate machines.** With [relays taking the calls](relay-calls.md), does one shard carry 200,000 viewers through a relay's and the
leader's failure, how fast does it drain 120,000 simultaneous plays, and where does the time then go? One machine cannot answer that: it
saturates at about 3,000 TLS plays a second, most of it in the emulated devices and network.

**Answer.** It carries them, with 2 of 540,000 plays refused, and drains the burst in 13 s. But no run was free of violations: streams stalled on machines that
lost most of their CPU time for seconds.

## Method

`benchmarks/run_on_hosts` with `scenarios/full_size.toml` and `full_size_burst.toml`: one shard, 40 origins, 300 relays, TLS, a connection for each viewer,
`byte_scale` 1/16, round trips of A = 20 ms to relays and B = 10 ms on the backbone, and 0.1% loss to viewers. Unless stated, `measure_capacity = false`. Each row is one run.
The virtual machines share their hosts with others, and each sends its packets through a tunnel with one thread.

| Cluster | Commit | Machines | Stolen CPU time: median machine; 90th percentile |
|---|---|---|---|
| Before | `54a7374` | 141 with 482 cores | 14%; 41% |
| 1 | About `bb2a67aa` | 128 with 478 cores: 40 origins with 3, 50 relay hosts with 4, 32 load hosts with 4, 2 controllers with 8, 3 stores | 4 to 8%; 17 to 30% |
| 2 | `981f4151` | 146, with 60 relay hosts and 40 load hosts. They were chosen from 180 for their low steal before the run | 12 to 15%; 33 to 41% |

## The peak

A relay is killed at 215 s, and the leader at 240 s.

| Run | Most playing | Refused | Startup p50; p99 | Violations |
|---|---|---|---|---|
| Before, one shard, default probes | 34,972 | No replies from 1,400 plays a second | | Not checked |
| Before, five shards | 188,150 | | 386; 843 ms | Not checked; 1,892 streams lost |
| Cluster 1 | **225,463** | 2, beside 539,820 admitted | 117; 580 ms | **274 stalls**, and no other |
| Cluster 2 | Over 220,000 | 66, beside 537,999 | p99 7.7 s | **3,948 stalls** |
| Cluster 1, default probes | 180,669 | 73,469, of which 68,756 `no_capacity` | 123; 4,273 ms | **7,449**: 5,605 stalls and 1,844 late replies to queued plays |

- On cluster 1, the relay's 821 viewers failed over within 0.69 s, and admissions resumed 0.56 s after the leader's kill. Neither fault stalled a stream. On cluster 2, 836 failed over within 1.21 s.
- Cluster 1's stalls came in four episodes, each on one machine while 55 to 77% of its CPU time was stolen: 86 on two relay hosts, and the rest on two load hosts.
- Cluster 2's were on 14 machines, and 3,188 of them on four load hosts. Most coincided with 55 to 75% of steal. About four machines became three to four times
  slower as a whole with little reported steal; that was not traced. Choosing machines by their earlier steal did not help, because steal moves.
- A stall on a load host says nothing about the servers. One on a relay host does: a relay that loses most of its CPU time does not hand its viewers to their backups in time.
- With probes, 3,860 of the stalls were on two late load hosts. The refusals are those that [measuring with media](measuring-with-media.md) is meant to end.
- `check` took 53 s for the 540,000 plays on 8 cores, and 30 s on cluster 2.

### Where the time goes

Before: the run with five shards, before its faults. After: cluster 1 from 190 to 212 s, 43,706 plays. A log append takes 4 ms.

| Phase, ms: p50, p90, p99 | Before | After | Limit |
|---|---|---|---|
| TCP and TLS handshakes | In the next row | 47, 78, 294 | 2 A = 40 |
| To the decision | 226, 343, 543 | 67, 101, 236 | A + B + 4 = 34 |
| To the first whole frame | 77, 138, 315 | 0, 0.1, 84 | B = 10, or 0 if the read overlaps the decision |
| To playback | 74, 98, 136 | 0, 0, 0 | A = 20, or 0 if the burst fits TCP's initial window |
| Total | **386**, 551, 843 | **116**, 194, 500 | 104, or 74 |

The decision has 33 ms over its limit. The limit counts one backbone round trip, but a play takes one from the relay to the leader and another for the prepare,
during which the origin's read starts. The rest was not traced. `byte_scale` 1/16 hides slow start, which adds [about 90 ms at full rates](start-on-data.md).
2.9% of the plays were sent on to another relay and paid for a second connection. The two slowest regions had a p90 of 359 and 393 ms, and the others of at most 194 ms.

| Cores | Before, 188,000 viewers: running; waiting for a CPU | After, 203,000 viewers: running; waiting | After: hosts idle; stolen |
|---|---|---|---|
| Relays | 17.7 workers, 4.7 HTTP, 1.5 control; 49 | 15.0 workers, 7.2 HTTP, 0.8 calls, 1.4 control; 34 | 104 of 200; 25 |
| Origins | 6.4 workers; 4 | 5.8 workers; 2.4 | 74 of 120; 13 |
| Controllers | **6.8 HTTP**, 1.4 core threads; 4 | **0.9 calls and nodes' messages**, 0.55 core threads (the leader's 0.41); 0.7 | 11.7 of 16; 0.4 |
| Stores | 1.4, and 0.3 in I/O wait; 2 | 1.1, and 0.1 in I/O wait; 1.1 | 3.6 of 6; 0.4 |
| Viewers | | 17.2; 8.6 | 65 of 128; 8 |

The relays sent 18.7 Gb/s. Their hosts spent 52 cores in the kernel and the tunnel, against 19 in user space.

## 120,000 plays within a second

| Run | Admitted | Playing: 50%; 90%; 95%; 99% | Last decision | Stalls |
|---|---|---|---|---|
| Before | 606 in two minutes | | | |
| Cluster 1 | All | 6.8; 10.9; **11.7**; 12.8 s | 15 s | 0 |
| Cluster 2 | All | 6.6; 11.1; **12.2**; 14.6 s | About 19 s | 0 |

Cluster 1 admitted 7,000 to 13,800 plays a second. The median play waited 5.6 s for its connection and 1.1 s for its decision. The relays' HTTP threads ran on 23 cores and
waited for 60 more, the load's handshakes took 14, and the leader's core thread 0.75. So the last plays were last in the queues for handshakes, and the leader is the next limit, at
[about 15,000 a second](performance-before-0.4.0.md#overload). The few viewers that started later or never had paused or sought before their first frame.

On cluster 2, a backlog of 16,000 plays beside 2,000 a second left none without a reply, refused 9 and stalled none. The p50 was normal 2 to 3 s after it, and the p99 after 4 to 5 s.

## Clients of 0.3.0

That release's `load` sends every call to the controllers, and retries every 200 ms on new connections. After its burst of 120,000 plays, with 2,000 a second following,
cluster 1 admitted about 1,370 and **had not recovered after 50 s**.

The controllers were mostly idle, and their accept queues empty. Their machines' tunnels were saturated, at 100,000 to 120,000 packets and 20,000 to 31,000 SYN cookies a second; even a
connection to a closed port timed out. So the packets were lost before the process could refuse them. A network card with several queues may not have that limit, but that is unmeasured.

## Next

1. Let a relay that lacks CPU time hand its viewers to their backups before they stall.
2. Spread the connections of 0.3.0 clients over more machines, for example by pointing their controller address at relays, and repeat their burst.
3. Repeat the peak with the default measurement once it needs no padding.
