# A path as a list of claims

**Problem.** A path was four fixed resources, enumerated in about 20 files, so a shared link had no place in the
ledger. A check took the stream's load out of the ledger and put it back. The fast admission path was a second
search, and had lost two rules of the first: `backlogged_until` and unreachable origins.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Which links a stream crosses | A node's own link is a link of a fetch like any other, so three loops give every claim: the path, the path after the relay fails, and the path after the origin fails | Separate rules for shared links. The extra load on an origin after a relay's failure is the case of a link that both paths cross |
| Where membership is stored | Only in the ledger. Reservations name nodes, so the log's format is unchanged, and a link can appear under running streams | A list of links in each reservation: a new link would rewrite every record |
| A link without a budget | No claims. Its load is summed from its nodes on request | Claims with an infinite limit, at the cost shown below |
| Read-only checks | A check subtracts the stream's former claim slot by slot. Links are products of two sets, so a stream has at most one primary and one backup claim on each | A copy of each series |
| The fast path | Each claim is first tested by upper bounds. The load is computed when a claim first needs it, and if none does, the worker adds it | Adding the two missing rules to the second search |
| The range | 2^29 units of 1,024 b/s, which is 549 Gb/s | Units of 4,096 b/s gave 2 Tb/s, but changed the rounding of shares between shards |

## Cost

`planner_benchmark` without the ledger's worker, three alternating runs on a shared machine:

| | Before | After |
|---|---|---|
| A play and a stop among 200,000 streams, µs | 57, 65, 67 | 60, 52, 67 |
| The same across a site's uplink and a region's downlink, µs | | 82, 68, 66 |
| A refusal in a full region, µs | 12.5, 12.1, 9.8 | 14.1, 10.1, 10.3 |
| The first batch of a drop under 5,000 streams, ms | 41, 39, 30 | 42, 34, 32 |

`wavelength plan` carried 17,850 viewers instead of 17,875 in `full_origins`, 19,515 instead of 19,519 in
`full_relays`, 11,775 instead of 11,875 in `premiere`, and 2,431 instead of 2,452 in `mass_pause_and_seek`.

## What went wrong

The old checks had made the stored spare exact as a side effect. Without that, a link's demand stayed one stream
too high after a failover. The demand is now recomputed when its bound exceeds the limit.

We had expected the code to shrink. The enumerations went, but shared links, named closures and
[the order of the log](log-order.md) added more than that.
