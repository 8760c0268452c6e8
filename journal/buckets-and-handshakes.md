# Token buckets, handshakes and inflated proofs

[The manual](../docs/capacity.md#the-model) has the model. Real runs had six shared cores of a machine with a load average of 150 to 200, and builds partly at `-O1`.

## A limit that a token bucket raised

**Problem.** [At the full size](full-size-with-failures.md#what-each-fault-did), a site's limit ended after 13 s although its drop lasted, and an origin's rose by 8% and fell again. A test of a limit was one batch, and its best 120 ms counted.
A bucket of 5 ms passes that. `simulate --bucket-ms` reproduces both symptoms.

| Option | Result |
|---|---|
| Raise the limit in small steps, and let the media confirm each | Not built. Each step upgrades streams and the next drop downgrades them again, and the media of a limited link is below the limit |
| Pad continuously throughout the hold-down | Not built: 4 to 12 s of padding at the link's rate for every attempt |
| Keep the batches, and end with one offer without a pause | Chosen. It lasts until a bucket of 1 s would be empty, which is 1.6 s after a 40% drop, and it overlaps the hold-down |
| That offer's mean since its first queue | **Too low.** Origins pause at a queue of 30 ms, so a recovered link measured 91 to 94% of its rate and stayed there. The mean of the slots that have a queue now counts too |
| Propose the lower of the last two batches | **Too low.** One batch proved 83% of a recovered link. The offer now proposes the whole rate once any batch has reached it |

An undeclared link's limit ends only if the offer met no bottleneck. A shortfall without a queue or losses confirms the increase, because a relay whose peers are full could otherwise never recover.

Changes of the limit in the 65 s after it had been found, in simulated 40% drops with one seed each:

| Bucket | An origin: before; after | An undeclared uplink: before; after |
|---|---|---|
| 20 ms | 8, to 109% of the link; 0 | 0; 0 |
| 100 ms | At least 4, to 149%; 0 | 2, and it ended once; 0 |
| 1 s | At least 8, to the former rate; 0 | 0; 0 |

The detection still waits until the media has emptied the bucket: 0.3, 1.0 and 3.6 s on the origin. The fix has not run on real shapers with a large bucket.

## A queue that no timestamp showed

In seeds 6000892 and 7100493 of `a8e72585`, viewers never played on an undeclared link that was slower than its first offer. The padding filled its queue before some origins had sent their first timestamp to each relay. Those paths took the
queue for their baseline and kept padding, so it never drained and the link never got a limit. The first seed's backlog reached 25 minutes, because the simulation queued padding without a bound.

A shared link whose offers have failed for five cycles now gets none in every eighth cycle, and simulated padding stops at a backlog of 150 ms. Both seeds pass. The two changes were not measured apart.

## Proofs that a relay's queue inflated

Seed 8004927 overbooked a link that had dropped to 16.8 Mb/s and had no limit yet. Its slots counted 9.8, 13.2, 0.1, 6.1 and then 44.2 Mb/s, as a relay's queue held bytes back and released them. Origins send timestamps to three relays of a region,
so [dating the bytes back by those delays](shared-links-with-media.md#next) would miss most such queues.

| Time added to each window of a shared link | Result |
|---|---|
| Always | Not built. Every offer would last three times as long |
| 20 ms, while the link fails its offers far below its limit and has had a queue | The seed still overbooked, by 7% |
| 50 ms, which is a relay's whole queue, in the same case | Chosen. The seed passes |

**Cost.** If a full node's queue is taken for the shared link's, `measured` is about a fifth too low until the offers pass again. In seed 9001408 that kept it below the reservations for 2.2 s after one of two origins had failed.

Disks have a similar error. A temporary check found `measured` 2 to 5% above a disk's rate in 11 of about 9,000 seeds, none of which overbooked. The estimated miss ratio is the likely cause.

## Half of a region's relays fail

[On 32 cores](full-size-with-failures.md#on-one-machine), 15 to 36 viewers stalled 4 to 6 s after the kill, and 14 limits changed. Six cores cannot run that scenario in time, so both causes were found in other conditions.

- **Stalls.** We expected full links, but the relays' egress was 87 to 91% used. A locate stated the playout position from before its handshake, which took 2.35 s, so the plan ran that far behind the viewer. With the position as of the
  request's write, 11 instead of 99 of about 1,100 viewers stalled over 1 s after their failover, in one overloaded run each.
- **Limits.** The meter did not count TLS handshakes, which take a large part of a link at `byte_scale` 1/16. With four of eight relays killed, the survivors' slots with a queue added up to 92 to 94% of the link in the first 1.2 s. With the
  handshakes they add up to 98 to 104%. Neither run got a limit, so it is inferred that faster handshakes cause one.

With both changes, one run of `a9c3c534` on 32 cores with 5% of steal had no change of a limit, and failovers of up to 2.3 s. Four viewers stalled, 1.5 s after the kill, which was not traced.

## The cost of the `capacity` threads

30 origins, 20 relays, 1,500 viewers, `regional`, TLS, `byte_scale` 1/16, alternately. Cells are cores.

| Build | Relays | Origins |
|---|---|---|
| Each ingress socket is read in each slot | 0.31, 0.30 | 0.37, 0.37 |
| `poll` finds the readable ones (one run, under `perf`) | 0.31, with 17% in `poll` | 0.42 |
| `epoll` does, and the forwarders share a wakeup | 0.23, 0.24 | 0.36, 0.38 |

On `evening_peak`'s 300 relays they took 5.55 cores instead of 6.12, in single runs with different loads and steal. The rest is flat: waiting and waking take 15 to 20%, and sending timestamps 10%. A relay with 3,300 viewers spends about 0.1 cores on reading each socket after each write. Only an estimate from a sample of the sockets would remove that.
It was not built, because it would replace P1's evidence by a model.

## The targets that remain missed

| Target | Measured | What stands in the way |
|---|---|---|
| The full size through two drops without a stall, with one shard and five | 3,286 to 18,148 violations | [The leader's core thread, and starved hosts](full-size-with-failures.md). The token bucket is fixed only in simulation |
| Startup: 150 ms, and 300 at p99. Decision p99: 125 ms | 190, 386 and 156 ms on links that are 95% full | [Round trips and slow start](measuring-with-media.md), less [one round trip](slow-start-filler.md) |
| Padding: 1% of a loaded link | 0.9% on a full node's link, but 5 to 7% behind a full backbone, and up to 40% of a relay's ingress for 4 s after a mass failover | A proof needs a rate above the demand, and spread batches cannot supply it |
| No violation in the drop matrix | [Single cases](starved-hosts.md#the-drop-matrix-on-real-processes) miss. Simulated on `regional`, 75 of 78 cases meet every target, and none has a violation | The three: 173 suspensions where 167 are allowed; a third change of a stream; an estimate that one idle slot made 13% too low |
| No limit on a healthy link | 4 in a run of the full size | [The first half second of a starvation](starved-hosts.md#results) |
| Half of the 7,400 lines | 6,800 | The estimator and the layout have 2,800, the node's core 700, padding connections 800, the leader's links 1,400, and meters and drivers 1,100. Starved hosts, losses, blocked UDP, late paths and buckets each needed their own evidence |
