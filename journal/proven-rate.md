# A shared link's measured rate is a proven lower bound

**Problem.** 25 of 50,000 simulation seeds overbooked a link, 20 of them a shared one. Earlier fixes had added a margin or a
condition for each seed, and a new sweep always found new ones.

An overbooking needs a wrong `measured` and a change that uses it. A temporary check of the first alone is a hundred times as
sensitive: in 104 of 2,000 seeds, a logged `measured` exceeded the link's highest real rate of the last second, by up to 175%.

| Cause | Size |
|---|---|
| A window of 60 ms counted bytes that had crossed the link earlier and waited in a relay's queue | Up to 50% |
| Where the nodes' links limited the padding, `measured` was 1.15 times the carried rate | 15% |
| `measured` could not fall for 3 s after a relay's failure | The whole drop |
| A report of another shard's probe counted as new, however long a partition had delayed it | The whole drop |

## The bound

A byte that was sent after a probe began and acknowledged before it ended crossed every link of its path in between, and not during
its own round trip. The origin subtracts what was in flight at the start. No margin is needed, and no classification of queues.
The bound is low by the queue at the start, which on a full link is about a tenth of a short probe.

## Options

Shares are the played share of a bottleneck link in the simulated `declared_ramp_profile` and `declared_two_sites_profile`, and of
the relays' ingress in `ingress10_drop_profile` without its drop, all on `regional` at `byte_scale` 1/16.

| Option | Seeds with a wrong `measured` | Shares | Other effect |
|---|---|---|---|
| Before | 104 of 2,000 | 0.784, 0.667, 0.663 | |
| Only proofs | 0 of 1,500 | 0.734, 0.588, 0.571 | 3 seeds had more reserved than measured for over 2 s |
| The same, and padding may fill the nodes' links | Not run | 0.734, 0.588, 0.654 | |
| A proof raises `measured`, and the carried rate keeps it | 6 of 1,500 | 0.772, 0.624, 0.593 | A low second lowered it for up to 6.5 s |
| The carried rate keeps the part of the demand that was once proven | 10 of 1,500 | 0.776, 0.660, 0.656 | Wrong exactly when the link was overcommitted |
| Proofs, a full link's best proof, and the logged peak (chosen) | 2 of 2,000, not counting the logged peak | 0.774, 0.640, 0.651 | |

One of those two was an error of the simulation, which acknowledged a transfer's first bytes before they had crossed every link.
Renewing a full link's best proof is not a bound. It gives back 4 of the 5 points of the first share, and a
drop must be under 15% to pass it. One such drop, of 7%, overbooked a link by 0.7%; the renewal is now also capped at the carried rate.

Long probes tighten the bound by a factor of 3.5. They were first rejected without a trial, because a drop in the middle of one would be
detected after over 1 s. [Occasional ones](#an-uplink-that-limited-full-relays) came later.

## Links within a full one

The short cases hid a cost. In runs of 240 s with two sites and two regions, each uplink and downlink needed its own proof from the
little padding that the full backbone allowed. Giving the padding first to the links whose requests wait did not help.

| An inner link renews its best proof | Played share if declared (target 0.85) | If not (target 0.80) |
|---|---|---|
| Before this work, with 1.15 times the carried rate | 0.906 | 0.873 |
| Never | 0.825 | 0.780 |
| Up to 4/3 of its latest proof | 0.839 to 0.859 | 0.820 to 0.856 |
| Up to its carried rate (chosen) | 0.867 to 0.886 | 0.853 to 0.866 |

Like a full link's renewal, that is not a bound. With a single link, the shares are 0.904 to 0.921 and 0.876 to 0.895.

## The logged peak

A `measured` rate that equals the logged peak lets no change raise that peak, but only while it is current. At first it was updated every
50 ms, and in one of about 13,000 seeds with overlapping faults a reconnection took what a stop had released 13 ms before. It is now also
updated before each batch of changes.

## Full relays

Padding that may fill the relays' links also builds a standing queue there. After a relay fell silent, that lowered a healthy link's
limit from 92 to 50 Mb/s, its proofs fell to half of what it carried, and a failover took 4.2 s (seed 78704575). Relays that receive 85% of
their ingress now count as a full outer link: they show no bottleneck, and the link renews its best proof. A threshold of 90% without
the renewal did not help that seed.

### Plays that waited for a proof

With relays of 861 Mb/s in total, probes proved at most 747 for the site's uplink, which is about what the relays admit. Each play beyond
that waited 0.6 s for probes that could prove no more. In the ramp, padding also stayed under 78% of the ingress, and replaced no missing media, until plays
were already waiting.

`simulate scenarios/rural.toml --network regional`, seeds 1 to 6:

| Variant | Decision p99, ms | Plays that waited for the uplink; longest wait | Admitted |
|---|---|---|---|
| Before | 717 to 750 | Not counted; 0.6 s | 3,500 |
| Probes cover the demand plus its growth in the last second | 728 to 747 | Not counted | 3,476 |
| No wait after a full probe that proved no more | 175 to 359 | 56; 0.29 s | 3,439 |
| Both (chosen) | 173 to 327 | 7; 0.02 s | 3,434 |
| Both, with twice the growth | 180 to 325 | 4; 0.08 s | 3,468 |

### An uplink that limited full relays

In `scenarios/relay_kill.toml`, short probes carried 96% of the relays' ingress and proved 82%, because the relays' queues always held about 15 ms. The
uplink, which had no bottleneck, decided how many viewers played. A long probe every 2 s now raises the best proof while the demand needs it. A short probe follows
it at once, so a drop in its second half is found about as soon as one in the interval that it replaces.

| Simulated, one run each | Fewest playing (`plan` gives 6,446) | Seek p99 |
|---|---|---|
| Short proofs | 5,386 | 1.61 s |
| With long proofs (chosen) | 6,164 | 0.83 s |

Real relays also pull padding from each other, which no origin counts and the simulation does not model. So their links were full while probes carried about 80% of their sum. The uplink
was a suspect for a third of the time, its `measured` fell by up to a third about once a second, and in one run it got a false limit.
The figures are for four relays of 150 Mb/s on `regional` with TLS, `byte_scale` 1, and 237 plays that could not queue. Each row with "also" adds to the one above.

| Variant | Admitted in each run |
|---|---|
| A test build whose path probes report their offer and send nothing | 194, 195, 194 |
| Before | 170, 180, 174 |
| Any probe renews the best proof up to its sent bytes, over its time plus the least queueing delay. Not kept | 178 |
| Only that renews it. Not kept: it read up to 13% above the relays' ingress, and a full declared link played 2 to 3 points less | 185 |
| Only a queue with a shortfall caps `measured`, and a play waits for a probe while `measured` is below the best proof | 138 (the false limit), 186, 187 |
| Also long proofs, and no suspicion above 70% of the ingress if the probe proved the reservations (chosen) | 187, 186, 187 |

`measured` still falls to the logged peak about once a second there, and plays then wait for a probe. The decision p99 of the last row was 556 to 762 ms, against 318 to 730
before and 255 to 434 in the first row. Three clusters shared 12 cores in each run. Relays that report their total ingress for a probe's window would remove the cause; that was not built.

## The origins' links

| Cause | Change |
|---|---|
| A silent origin stayed up for its acknowledgement timeout, which a leader's pause had lengthened to about 2 s | Its capacity is withheld 400 ms after the last command that it acknowledged |
| A new leader had no notice of a shard without a leader, because the origin had restarted, and took its load for 0 | It assumes that shard's share of the capacity before any drop |

## Result

`simulate --faults overlapping --seed 86000000 --seed-count 6000` passed. Before this work, about 7 such seeds would have overbooked a link.
On the testbed (`regional` and `rural`, `byte_scale` 1/16), ten relays whose ingress was the bottleneck played 0.668 and 0.657 of it,
against 0.661 and 0.663 before, with no violation.
