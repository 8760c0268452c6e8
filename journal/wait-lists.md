# One order of waiters

## Problem

Eight mechanisms decided who gets free capacity. A viewer, backup, fill or upgrade that failed closed the link to all plays for 1.5 s, whatever
it needed, and three more deadlines in `ResourceBudget` (`resume_refused_until`, `stopped_fill`, `share_request_until`) ordered those waiters
among themselves. A window of a premiere must precede plays and upgrades by an amount, which none of that could express.

## Design

`WaitLists` holds every waiter with a kind and a claim, and each resource has the sums by kind. `ClassifyChange` gives a change its position
in the same order, and `CapacityCheck` subtracts the claims ahead of it. That is the only rule; [Admission](../docs/admission.md#waiters) has the order.

- A claim is twice a peak rate, because it must be certain to carry the waiter. A smaller one would let small plays starve a large waiter.
  So with hundreds of waiters, a link is as closed as before. With a few, plays take the rest.
- A backup now waits on the node that could be its backup. It used to close its own primary, which freed nothing on that node.
- A new stream's backup may still share a spare that exists already.
- A closure remains only for a cause without an amount: CPU load, late delivery, an unloaded title, another shard.
- `NodeStreamLists` lists the streams of each relay and origin, so a drop reads only those of its link. The order of the results is that of the former scan.

The last commit with the closures for waiters and the recovery headroom is the parent of "Order the waiters of each resource".

## What failed

| Attempt | Result |
|---|---|
| The six kinds of the plan: failover, suspended viewer, backup, fill, upgrade, play | Two unit tests failed, as the next two rows explain |
| No claim for a suspended viewer that exceeds the empty link | After a drop to 50 kb/s and a partial recovery, the top rendition's fills restarted before the viewers' next calls, and 20 of 36 stayed suspended. `kOversizedViewer` claims the returning capacity and holds back no play |
| A seek that leaves a cache counted as an upgrade, behind all waiting fills | A seek in a premiere took 1.3 s instead of under 1 s. It now yields only to stopped fills, as before |
| Claims subtracted only from a link's limit, and not from its measured rate | In the simulated `ingress10_deep_drop` cases, plays took the measured capacity of a shared link, and streams were still downgraded 64 s after the recovery. With both, they recover in 20 and 31 s |

## Measurements

| | Before | After |
|---|---|---|
| `plan six_hour_evening.toml`: viewers; egress played | 20,036; 93.3% | 20,026; 93.3% |
| Its queue timeouts | 32 | 2 |
| Failed simulation seeds | 0 of 500 to 2999, at 0.3.0 | 1 of 0 to 2999 |

The two columns also differ by the calls through relays and by the faster start. The failure is seed 790: a play through a relay takes 1.6 s while the leader
is cut off from the relays. It passed with the first version of the waiters and without those calls, and was not traced further.
The gain in plays beside a few waiters has only a unit test, and the stream lists were not timed.

## Waking instead of polling

With cache windows, thousands of streams wait at once, and their failing searches were most of the planner's time. Profiles of `plan` with one region of 30 relays:

| Poll | Share of the time | Now |
|---|---|---|
| Every cached stream proved twice a second that its fills supply it | Over half of a two-hour release | `CacheIndex` counts the changes of each relay's fills. A playing stream is checked again only when that count has changed for its relay or its backup relay |
| Every stream below the top searched for an upgrade every 0.7 s | 90 to 96%, once seeks out of windows started in the lowest rendition | `UpgradeWaiters`: after a failure on a link with over 8 waiters, they sleep until its headroom has grown by one stream, a fill has reached them, or one block of the ledger has passed. Each wake ends at its first failure |
| Every direct stream of a cached title looked for a copy | Not separated | It backs off by a quarter of its plan's age, up to 10 s |

The woken waiters are served in the order of the scan, not of their arrival. That needs no ordered list, and the scan continues where it stopped, so none starves.
The two-hour release of a tenth of the size took 48 s of CPU time before, and 10 s after; the three-hour evening 436 s and 208 s, with 40% more viewers.

## Remaining steps

1. Only upgrades and cached streams are woken. `PathRepair` and `BatchReplanner` still visit each entry twice a second, which is 5% of a large `plan`, and
   viewers call again. So the lifetimes remain. A returning viewer's is 4 s instead of 1.5 s, because its client backs off to 3 s, and plays took its capacity between two calls.
2. `kFailover` and `kReturningViewer` should make playing streams shed quality. Their claims are the amount to shed.
3. The seek and resume headrooms, the seek reserves, `FindLinkWithRestartableFill` and the plays' `first_arrival_time` are still separate rules.
4. `FindStreamsOfResource` and `SetSharedLink` still scan all streams, and no list has the backups of a node.
