# Why five shards were worse than one

**Problem.** With 400 plays a second on links under half full, five shards on 32 cores had 21,698 stalls and 7 fewer idle cores than one shard, which had no stall.

## What five shards multiply

On four cores, with 4 origins, 10 relays and 60 plays a second, the processes took 2.9 cores against 1.9: etcd 0.35 more, and the controllers most of the rest. That is a fixed cost, and does not explain 7 cores.
The simulation had 3.4 times the appends. Without steal it showed no padding. With steal, the padding grew from 1% of the media to as much as the media, in a loop:

1. A proof expires, and `measured` falls by its usual scatter of 20%.
2. Each other shard's last notice still says that it may use its share of the former rate. Four such notices exceed the new rate by a whole share, so every shard's share is withheld.
3. Plays are refused as unmeasured, or rolled back. Each refusal raises the demand, which the shard multiplies by five for the origin.
4. Padding proves that demand, the shards announce their shares of it, and that proof expires too.

## Options

Simulated: 10 origins, 50 relays, 150 plays a second for 20 s, about 400 Mb/s of media on all egress links. Each cell has seeds 1 and 2.

| | Padding at `--max-steal 0.4`, Mb/s | Rollbacks | Padding at 0.7 |
|---|---|---|---|
| One shard | 51; 38 | 0; 0 | 52; 45 |
| Five shards, before | 108; 1,088 | 8; 32 | 629; 1,102 |
| Only the sum of the shards' demands, instead of the greatest extrapolation | 809; 836 | 29; 28 | |
| Only an expiry of old refusals from the demand | 55; 842 | 5; 33 | |
| **Only a grace time for the unused part of the notices** | 65; 61 | 1; 2 | 76; 92 |
| All three | 60; 63 | 0; 0 | 73; 82 |

The grace time was kept. The other two do not end the loop, and gain little beside it. It lasts for the 280 ms that a proof's lifetime leaves of P1's second, never exceeds the `limit`, and does not apply to the load that other
shards have announced. Origins that fill within seconds used to queue a play in about half of the seeds, and now do in none of 20. Cells were not needed.

## Shares in transit

A later change of timing made seed 1 of those 20 queue a play. After an origin's pause of 0.11 s, the five shards donated their spare to each other at once, and kept two thirds of the link in all.
No notice showed a spare, so a play that arrived before the credits was queued without a wait. The share that is in no notice now counts as spare for that decision. Why the notices overstated the demand is not traced.

## On 32 cores

The same case ran at `ea60cf0a`, which lacks the grace time, with 7 to 9% steal. **Both** collapsed when the machine ran out of CPU time: five shards at 59 s and 19,000 viewers, and one shard at 73 s and 23,000. No limit changed.
So the loop above is not shown to cause that collapse, and the grace time's effect on real processes is not measured.

| Cores over the whole run | Controllers' HTTP | Their core | Their accepts and leader polls | etcd | Relays' HTTP | Viewers' handshakes |
|---|---|---|---|---|---|---|
| Five shards | 1.96 | 0.69 | 0.50 | 1.54 | 3.7 | 2.7 |
| One shard | 0.5 | 0.3 | 0 | 1.02 | 3.6 | 2.1 |

Within 15 s, under 500 viewers played, and no play was admitted again. Viewers left slow but live connections, and each retry cost a TLS handshake. No node had closed for a lack of CPU time before.

## The overbooking seeds

| Seeds | Cause | Change |
|---|---|---|
| 3002837 | Product: at a takeover the ledger time stepped back, and an origin reported more than 20 ms as one slot | Such a slot is scaled to its duration |
| 3001276, 4000326; probably 100986, 4003158 and 4004919 | Model: a route's links worked in parallel. Bytes in the unbounded queue of a node's link had passed the shared link long before, and were acknowledged beside its full rate | Shared links are in series with the others. The 50 ms of a relay's shaper remain behind them |
| 4202948; probably 4105210 | Product: a start burst was planned before its link was inferred, and logged after, so the link's backlog lacked it | A new link counts the bursts of unlogged changes |
| 4101011 | Model: a backlog was acknowledged at the former rate for 0.6 s after a drop | The meters follow the drop |
| 4101764, 4000682; probably 3001216 and 4101576 | Checker: the ledger time had omitted an outage of about 5 s, in which the window kept fetching. The planner used that reported progress | The checker adds the reserved rate times the omitted time |

Every change gives a seed another history, so each cause has a unit test instead. [The remaining seeds](../docs/simulation.md#failing-seeds) are rarer: one overbooking in 5,300 new seeds (6004438), against four in 6,000 before. The target of 50,000 without one is missed.

The new model changed the history of the test of a declared link's recovery, which then failed, as it did with one of six other seeds before. An offer of 4% above the link's rate left gaps: 6 of 20 seeds stopped short of that rate.
Postponing the padding of a congested path left 5, and a longer permitted queue 6. With an offer of 14% above it, none does.
