# Shared links, shards and late paths, measured with the media

[The earlier entry](measuring-with-media.md) built the measurement behind a switch. This one made it the default. The probes' last commit is `b8d08eab`, and `a86cadc2` is the last
that has them as the default. All real runs had five cores of a machine that was compiling, a build at `-O1`, and about 20% steal.

## Which link has the queue

**Problem.** `undeclared_overlapping` drops a region's downlink behind a full backbone. On real processes it missed P3's second in two of four runs, and healthy uplinks got limits in all
three whose traces were read. The first guess was that the rule for full links discarded too many timestamps. The traces showed another cause: about half of the paths have no timestamp in a given slot, because
a growing queue spaces them out and a full one drops them. A link's delay was the least of the paths that had one. So the backbone often showed the downlink's queue, which was then subtracted from the downlink, and an
uplink showed the queue of its only sampled region.

**Change.** Each path keeps its last delay for four slots. From the widest link to the narrowest, a link gets the least remaining delay of its paths, which is then subtracted. That replaced three rules: the lasting
delay of a wider link, the delay of a full one, and the silence within a link that measures a drop.

| `regional`, seeds 1 to 4 | Detection, s | Error of the limit | Limits on healthy uplinks |
|---|---|---|---|
| Before | 0.44, **1.48**, **1.12**, 0.62 | 3.2, 0.5, 1.8, 0.8% | 2, 1 and 3 in seeds 2 to 4 |
| After | 0.41, 0.52, 0.66, 0.84 | 2.1, 1.0, **5.7**, **15.8%** | None |

The two large errors are too low. Behind a second queue, acknowledgements arrive in bunches of 12 to 71 Mb/s a slot on a link of 36, and the fit ends after 280 ms. On `rural`, one run each:
`overlapping` 0.57 s and 3.7%, `downlink` 0.35 s, `two_shards` 0.35 s, and `one_path` 0.45 s. That last run had 15 stalls on a relay of the other region, with 2,100 viewers on too few cores and a median decision of 2 s.

The same scatter let a test of a correct limit pass, which lifted the limit until the next detection, and cost streams a third change. The first test of a shared link now counts its queue. Counting it in every test
would have kept a limit that is 16% too low forever, because the second test offers 1.7 times the limit and always queues.

## Late paths

The old monitor lowered the limit of whichever known link fitted the late paths, and healthy links got limits up to 97% too low. Late paths now become an inferred link of their own, so no measured limit changes.
A relay that cannot prove its own ingress, or whose egress has a queue, explains its late paths.

That took 1.1 to 1.5 s for an origin without CPU time (seeds 433 and 30007497), because its paths need a backlog of 410 ms first. So an origin whose `measured` stays below its reservations is limited at once.

| Option | Why not |
|---|---|
| Lower the origin's own `limit` | It blames a healthy link, and nothing would tell the operator otherwise |
| Treat a backlog of its sockets as a queue | Only the simulation's model of such an origin has that sign |
| Act on any `measured` below the reservations | After a pause it is near 0, and a full link's dips by 1%. Both are excluded |

A first guard compared the proof with the mean media, and so limited an origin without media to 1 kb/s in two unit tests. With 3,900 streams on eight origins and up to 70% steal, that rule never applied: the simulated reports were the same with and without it.

## Shards

Each shard had its own cycle, so their batches did not add up and padding made up for that. Leaders now take the origins' cycle from their reports. Each shard also chose its own `measured`, up to 20% below the common
proof, and withheld whatever another had chosen above that, which with five shards can be its whole share. Now only the sum must fit the proof. Neither gain was measured by itself: the first row already had no
queued play before both.

| Run | Shards | Admitted | Queued or refused | Startup p50/p99, ms |
|---|---|---|---|---|
| Simulated, 400 plays a second for 100 s, before both changes | 1; 5 | 39,684; 39,688 | 0; 0 | 97/137; 96/137 |
| Simulated full size, 2,000 plays a second for 20 s, no cache, `--max-steal 0.7` | 1; 5 | 39,525; 39,486 | 0; 0 | 116/340; 121/386 |
| Simulated, eight origins that fill, `--max-steal 0.7` | 1; 5 | 3,898; 3,884 | 0; 12 | 122/378; 122/426 |
| Real, 14 nodes, 50 plays a second for 30 s | 1; 5 | 1,484; 1,484 | 0; 0 | 119/184; 128/408 |

In the second row no shared link had a limit or even a suspicion, and with one shard the backbone's `measured` was 1.0 to 2.0 times its demand plus headroom. In the last, ten controllers shared the five cores, and nearly all slow
starts were in the last 8 s. Cells were not needed for links with room.

A gap remains on origins that fill within seconds. With four origins of 1 Gb/s, 150 plays a second and `--max-steal 0.5`, five shards queued 4, 6, 22, 0, 0 and 0 of about 870 plays in six seeds, and one shard none.
A shard's share of the busiest origin had fallen to 7% just before its plays needed it. The unit test of five shards first had those origins by an oversight, and failed with 4 queued plays once other changes had
shifted its history. It now has the links of 10 Gb/s that it was meant to have, on which six of six seeds queue nothing.

## Padding for dead relays

When 10 of 20 relays lost power, the survivor among an origin's peers got the padding of the whole path. A relay with a backlog of 40 ms now gets none. In simulation, that took 62 violations and 116 suspensions to 0.

## The simulated link

Queued bytes kept their rate when a link's changed. A dropped link thus proved its old rate, which is the suspected cause of seed 367's overbooking, and a repaired one stayed slow for over a minute (seed 2425). They now follow the rate. The links of a route
still work in parallel, so a deep drop of one can give another a limit that is far too low (seed 2469).

`measured` of a shared link no longer dipped below the reservations for 2 s in any seed, so the proofs were left as they are.


## Seeds and cost

The nine seeds that failed in 0.3.0 pass, but each has another history now. Of 4,000 new seeds on three successive builds, 1548, 2425 and 2469 failed. Of 5,000 more, 100986, 101045 and 104334 failed. 1548 and 101045 were parked
for two retentions, because a call did not reschedule the stream's check. 100986 overbooks: the queue of a relay's ingress drained during the proof of a shared link, and origins report only the delay that relays do not explain.
104334 overbooks by 4%: one slot counted 36 Mb/s on a link of 27, and its window had no timestamp, because those were still queued. A proof should count overdue timestamps as a queue.

The simulated drop matrix (`profile`, seed 1, without `full_size` and `steady`) met every target in 103 of 104 cases on `regional`, and in 90 of 90 on `rural` without flapping. The miss is a quality removal of 1.48 with 512 KiB clients.
The simulated fault matrix had no violation in 36 cases on `regional`.

A seed's profile is flat. Datagrams no longer flush their receiver, the event queue moves its entries, and nodes stop measuring while only parked streams remain. At `-O1`, 500 seeds took 427 s of CPU time before,
405 s after the first two changes, and 273 to 344 s after the third, on a machine whose load varied.

The measurement has about 5,100 lines, by a count that gives 6,700 for release 0.3.0 and 9,300 for both mechanisms together. The target of half is missed.

## Proofs from old bytes

Seeds 667 and 869, two of the 700 from 501, overbooked a shared link at `96cbeb5b`, 1.0 and 1.4 s after its drop. Both looked like a measurement that had not expired, but it had, and a false proof had replaced it.

| Seed | Reserved and carried, Mb/s | Cause | Change |
|---|---|---|---|
| 667 | 42.6, 17.9 | All origins paused for 1 s, so no slot was reported. The first window after the pause included slots from before it, and was dated back from its newest slot | A gap of more than two slots clears a link's slot history |
| 869 | 4.7, 4.1 | A simulated origin's count of bytes for a region outlived its restart. When the region's relays returned, it reported all 3.7 MB in one slot. A real origin counts from its own start | The simulated count begins when the process learns of the region |

Dating each window by its oldest slot would also fix 667, but would move every proof by the jitter of the reports. With both changes, seeds 1 to 1,200 pass. 100986 still fails, and 104334 passed already at `96cbeb5b`, without a fix of its cause.

At `96cbeb5b`, seed 869 also never recovered. After the false proof, no relay sent media for the remaining 300 s, although origins answered their reads. The seed no longer reaches that state, and its cause is not traced.

## Next

1. Report each path's whole delay too, and date its bytes back by it. That would keep a draining queue out of proofs (seed 100986), and steady the limit behind a second queue. Count overdue timestamps as a queue (seed 104334).
2. A bottleneck towards one relay takes 3 to 11 s, and can be overbooked. The relay's timestamps from origins show its queue, but reach no leader.
3. Links in series for the simulation.
4. The shares of an origin that fills quickly.
