# Measuring shared links

**Problem.** With a shared link cut from 1,000 to 520 Mb/s, 323 of 476 viewers stalled and no limit changed. Each
node's probe reached a peer on its own side of the link, and nodes that probe at different times each count the same headroom.

## Options

Only the last was built.

| Option | Why or why not |
|---|---|
| Media delivery alone | It needs no padding, but finds a bottleneck only after it is overbooked, and misses a drop below reservations that the media does not use |
| Relays pull padding and report | One entry for each origin and relay, and a shard sees only its own part of a link |
| The node estimator, fed with sums at the controller | Its 20 ms control loop would run through the backbone, and overlapping links would fight over padding |
| All origins pad at once, on the arrival of one order, and report by region | Chosen. Origins see all shards, 40 origins and 10 regions are 400 entries, and no clock is shared |

Padding is added to the media's mean. Topping each path up to its mean would exceed a full link, because an
origin's streams share few phases of a relay's schedule.

## What failed

**Padding that filled the origins' links** hid a downlink's drop: every backlog was "explained" by a full origin. The
simulation detected it after 1.65 s. With padding below the nodes' limits, and none for other links while one is
suspected, it took 0.58 s.

**Delay as the evidence of saturation.** It was enough in the simulation. On the testbed's `rural` network with no fault
(6 relays of 150 Mb/s, `byte_scale` 1), nearly every sample was delayed by bursts into the relays' links, and the uplink's limit fell as low
as 276 Mb/s. A long probe now replaces missing media with padding, and must carry clearly less than it offered.

**Probes that congested the relays.** Padding to 87 or 90% of a region's ingress met the relays' own probes, which no origin
counts. The links saturated at 75 to 85% of their sum, and reads waited for retransmissions, which then counted as
late delivery. Padding now stops at 78%, and a read is late only after a retransmission
timeout and two queues. That was not enough: the uplink still fell to 511 of 860 Mb/s, and 130 streams were shed. A real bottleneck
carries the same rate in every probe, and congested relays do not. Above 40% of the ingress, a limit therefore needs lost media or
three equal rates. The same run then shed nothing. The cost is that an undeclared link above two thirds of its relays' ingress
gets no limit while it is healthy. Relays could instead report their total ingress during a probe; that was not tried.

**A burst on an undeclared link** stalled 31 of 383 viewers on `regional` (`byte_scale` 1/4) with nothing overbooked. Unreserved leads
were sized by the relays' ample links, and the padding by the media before the burst. Leads now get a part of what the shared links
leave idle, and a short probe's padding yields to media.

**Late delivery for a node that reaches no controller** cleared a 40% drop after 2.99 s in the simulation: the media exceeded the
link by little, so reads queued slowly. The node knows its limit after 0.4 s. Sent through a peer, the same case took 0.66 s, and
0.70 to 0.96 s for a relay.

**Late delivery that overtook the probes** during a takeover inferred links of one origin and two relays, because paths turn late one by
one. It now waits while a probe is about to measure a suspect.

**Limits that never recovered.** Two overlapping links each capped the other's padding, and a limit of 25 kb/s grew too slowly. They are
now remeasured together, with a floor.

**Stalls from 7 s after a cleared drop** (17 on `regional`, `byte_scale` 1/4, relays 1.5 times the shared link). We guessed that the relays'
ingress probes, finding no idle relay, pulled their padding from origins across the full link. That padding is now limited to 2% of a
full link. In one further run, the stalls that we saw first came before the drop, when the link was overbooked by 1%; the guess is not proven.
