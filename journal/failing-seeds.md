# Failing seeds during the work on 0.4.0

| Build | Seeds | Failed | Overbooked | Did not recover |
|---|---|---|---|---|
| `a8e72585` | 7,500 from 6000001 and 7100001 | 17 | 0 | 3 |
| With [the sustained offer and drain cycles](buckets-and-handshakes.md) | About 9,000 from 8001001 | 21 | 1 | 1 |
| With the discounted proofs | About 5,800 from 9000001 | 17 | 0 | 0 |
| `9b76a322` | 9,000 from 9100001 | 11 | 0 | 0 |

| Seed | Cause |
|---|---|
| 6000892, 7100493: no recovery | [A queue that no timestamp showed](buckets-and-handshakes.md#a-queue-that-no-timestamp-showed). Fixed |
| 8004927: an overbooking | [A relay's queue inflated a proof](buckets-and-handshakes.md#proofs-that-a-relays-queue-inflated). Fixed. 6004438 no longer had its history, so its cause is unknown |
| 7100156, 7104355: P7 | The checker's error. A response had waited for up to 8.7 s in a slow access link, and the stream had been parked or moved meanwhile. The check now counts from the viewer's request |
| 6001167: a viewer plays 3 s after the recovery's timeout | Its relay no longer had the stream, and rejected the leader's repeated changes, which kept its clock. Its locate was refused meanwhile. Not fixed |
| 6000467: a stall of 0.1 s in the cluster's first 2 s | A new connection to an origin delivered only 2 to 4 Mb/s, probably in slow start behind the padding. Not fixed |
| 8001382, 9005604: segment players stall for 1 and 5.6 s | A silent relay blocked their requests, and the plan for their reconnection sent the next segments slowly. Not fixed |
| 8001488: one stalls for 0.9 s | It repeated its request at a killed relay, 1 s apart, with 3 s of video. Not fixed |
| 8004910, 8006614: suspensions without a drop | They followed the first limit of an undeclared link of two shards. Not fixed |

## Earlier sweeps

Of 5,300 new seeds, 26 failed, and any change of timing changes which. The rows with seeds are from recent sweeps, and the others from earlier builds:

| First violation | Cause |
|---|---|
| P4: a stall of up to 0.43 s, in 19 of those seeds, such as 6000256 and 6100563 | Not traced. 18 were of segment players |
| Two viewers do not play after the repairs (6000892, 6001167). Two failovers take 2.3 and 2.5 s (6000510, 6003398) | Not traced |
| P1: a resume overbooks a shared link by 14% (6004438) | Not traced |
| P1: a seek overbooks a shared link by 5%, 2 s after its leader and an origin restarted (4202166 of an earlier build) | Its slots alternated between 0.4 and 1.4 times its rate. The origins probably disagreed on the ledger time, so that the sum of their slots spanned different times |
| P1: a resume overbooks a shared link by 9% after its drop by 81% (4105544 of an earlier build, `--faults overlapping`) | The queue of a relay whose ingress had dropped too was counted beside the full link |
| P5: a failover takes 3.6 s (3001259 of an earlier build) | Not traced |
| With `--faults correlated --hls-fraction 0.5`, a failover takes 3.2 s (15). With `--faults single --hls-fraction 1`, 3 of 600 seeds of an earlier build have a stall or miss a failover's target | In the first, a player tries two failed relays for 1 s each. The others are not traced |
| No relay sends media again after a shared link drops by 89% and all relays restart (869 of an earlier build) | Not traced. It followed a false proof of nine times the link's rate, whose cause in the simulated origin is fixed |
| With `--faults correlated` (odd seeds) and `overlapping-groups` (even ones), 7 of seeds 401 to 700 of an earlier build: a stall ends 0.1 to 2.9 s after its bound (494, 548, 550, 600), or 0.15 s after P5's (437). A failover takes 4.1 s (441), and a queue reply is 0.7 s late (595) | In 441, a drain 3 s after the relay had resumed counts as its failover. The others are not traced |
| Decisions pause for 1.73 to 2.20 s | A play lost packets, or waited for a proof, and its leader failed before it had answered. The time counts from the request until any viewer has an answer; from the failure it was at most 1.1 s |
| A failover after a kill misses its target, and takes 0.68 s on `regional` or up to 1.13 s on `rural` | A lost packet delayed its handshakes with the backup relay, or its first read |
| On `rural` with `--faults single`, a failover takes 1.02 to 1.23 s after a kill (911329, 911910, 911936), or 2.50 s after a power loss (911261) | In 911329 and 911261, a handshake or a request was late, and the relay had restarted, so the viewer was sent back to it. In 911261 it timed out there and failed over again. The others are not traced |

Rarer failures appear when every seed [fails a relay whose region is full](failovers-and-measured-capacity.md). Of about 5,000 such runs,
three missed the target of a kill and took at most 0.98 s, and one stalled a viewer of another relay for 0.06 s.
