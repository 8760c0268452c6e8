# The full size on starved hosts, and through failures of groups

**Questions for separate machines.** What do a node's slots and its host's steal time look like when a healthy link gets a limit? One machine cannot show that, because all its nodes
lose their CPU time together. Once that is fixed: does the full size hold with the default measurement, with one shard and with five, through two drops, and through the loss of ten
relays, of a site, and of two relays with the leader and a store? Two fifths of the size, with the same load on each host, answer the first question.

[The release's runs](full-size-release.md) supersede these.

**Answer.** Healthy links now rarely get limits, and on hosts with little steal one shard carried 210,000 viewers without a stall. **No run kept every promise through its faults, and the loss of ten relays collapsed the shard in both runs.**
The leader's one core thread is the limit: on these hosts it is 50 to 70% busy before any fault, and logs about 2,500 to 7,000 records a second when it is overloaded.

## Runs

128 machines with 478 cores, TLS, `regional`, `byte_scale` 1/16. A ran on one cluster, B and C on a second, and D to G on a third, so differences between those are not only the build's. Steal is that of the median relay host; single hosts lost 50 to 66%.
The first fault is at 210 s or later, by which time there were 420,000 plays.

| Run | Scenario | Commit | Steal | Until 210 s: refused; stalls | Most playing | Whole run: refused; violations |
|---|---|---|---|---|---|---|
| A | `full_size`, then an origin's and a site's drop | `f5013ddd` | 2% | 20; 0 | 222,211 | 7,227; 5,757 |
| B | `full_size_failures` | `07138b7b` | 2% | 0; 178 | 205,137 | 22,992; 14,092 |
| C | As A, with trace logging on the controllers | The same | 4% | 0; 31 | 209,744 | 34,074; 3,286 |
| D | As A | `eec9006b` | 8% | 5; 10,297 | 215,372 | 6,552; 13,374 |
| E | `full_size_failures` | The same | 7% | 1,888; 6,393 | 202,792 | 52,035; 57,494 |
| F | As A, with five shards | The same | 14% | 58; 8,110 | 214,919 | 19,793; 18,148 |
| G | `full_size_burst` | The same | 18% | | 118,789 | 27; 334. 95% played after 26.2 s |

The results of another run of `full_size_failures` at `f5013ddd` were not fetched. Its profiles show that the loss of ten relays caused a takeover, and that the former leader still replayed the log 25 s later.
It named itself as the leader meanwhile, so the fault's timer killed both controllers; the timer now trusts the newest answer.

At two fifths of the size and `c4e11fbd`, all 52 changes of a limit were on one host that lost 50 to 92% of its CPU time. [The fix](starved-hosts.md) left 4 false limits in A, where the previous build had logged about 1,670 changes. D had 45 changes in all.

## Where the time goes

Run D, from 0 to 210 s.

| Phase, ms | Limit | p50 | p90 | p99 |
|---|---|---|---|---|
| Handshakes, with any wait for a retry | 40 | 57 | 172 | 10,281 |
| To the decision | 34 | 97 | 239 | 467 |
| To the first frame | | 0 | 8 | 227 |
| Total | 104 | 179 | 446 | 11,297 |

| Hosts | Cores | User | Kernel, with the tunnels | Stolen | Idle |
|---|---|---|---|---|---|
| Relays | 200 | 23 | 57 | 31 | 89 |
| Origins | 120 | 8 | 30 | 17 | 65 |
| Controllers | 16 | 2.0 | 2.7 | 1.6 | 9.8 |
| Viewers | 128 | 13 | 28 | 20 | 67 |

The last ones were on slower machines: three of the 32 load hosts were up to 5.8 s late, and had 10,111 of the run's 13,358 stalls. Their viewers also look like [slow links](slow-access-links.md), and 12,791 changes were for that reason.

## What each fault did

| Fault | Result | Cause |
|---|---|---|
| One relay | Failovers took at most 0.7 s in A, but 7.0, 4.8 and 21 s in C, D and F | Not traced. In C, a neighboring host of that region lost half of its CPU time |
| The leader | Plays were late for 10 s in A and D. C never recovered | [A late play was planned twice](overload-amplification.md), which made the next one late. With that fixed, D had about 20 reconnections a second after 4 s, where C had 1,000 |
| An origin's link | Its limit came after 3.6, 0.6 and 0.5 s in A, C and D, and was within 2% | It then rose by 8% or more and fell again, presumably because that shaper passes short bursts |
| A site's link | A and C found no limit. D and F found it after about 1.1 s | One starved origin had hidden the queue, as far as the simulation shows. In D the limit ended falsely after 13 s, and about 2,700 streams stalled |
| Ten relays of a region | Over 5,000 failovers took more than 3 s. Plays were late in all regions, for 40 s in B and to the end in E | The leader logged 390 failovers a second in B and about 1,200 in E. The 7,000 handshakes saturated the region's three remaining hosts, whose viewers then failed over too |
| Two relays, the leader and a store; a site | Not separable from that collapse | After the site's loss, 1,000 to 1,500 streams a second changed their origin, of about 50,000 |
| None, at 220 to 240 s | A and C refused 1,357 and 8,405 plays, nearly all for `no_capacity` | The origins fill, and caches relieve them only afterwards. `plan` queues those plays and refuses none |

## Other violations

- **P2.** In D, three viewers gave their streams up. They were on the load host that lost 66% of its CPU time, and two of them had not connected in the 120 s after their admission.
- **P1.** F has 542 sums of shares above 100%, all after the run's end. `save-log` had saved the five logs one after another, from 309 to 333 s. The first excess equals a credit whose debit lies after the end of shard 0's saved log.
  The check should end where the shortest log does.
- **P7.** In F, one viewer connected to a relay that was not its relay in the log, 5.4 s after it had lost its connection. This was not traced.

## On one machine

`half_of_relays_fail` on 32 idle cores, in two runs: failovers took at most 1.9 and 2.3 s, but 15 and 36 viewers of the survivors stalled for about 1 s, from 4 s after the kill. Both runs logged 14 changes of a limit without any drop. That is not traced.

## Next

1. Take planning off the core thread, or let a failover onto its reserved backup proceed without a new plan.
2. A viewer should not leave a relay that is slow but alive while handshakes saturate the region.
3. Start cache fills before the origins are full.
4. Do not end a shared link's limit on tests that a token bucket passes.
