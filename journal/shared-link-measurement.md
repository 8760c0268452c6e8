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

**A new leader that trusted the logged `measured`** for another second admitted a queued play on 58 Mb/s while the link carried 36.
It now starts from 0. One short probe often meets a window with little media, so plays then waited as unmeasured. Failed seeds of
`simulate --faults single --seed-count 2000`:

| Variant | Failed seeds |
|---|---|
| The logged rate | 8; 14 on the later revision that the last two rows use |
| Start from 0 | 17 |
| Start from 0, and padding replaces missing media for a second (chosen) | 13 |
| The same, with probes back to back | 14 |

**Acknowledgements behind a deep drop.** With a relay's ingress cut from 40 to 5 Mb/s and its egress untouched (`byte_scale` 1), the
egress limit fell from 27.8 to about 1.1 Mb/s in 3 of 3 runs. After the other relay's failure, 4 or 5 of 8 streams were suspended. Such probes
deliver in bursts, so a noisy rate now needs three probes that agree. That alone left 4 suspended: padding delayed the media on the dropped
link, and late delivery lowered its limit to 1.6 Mb/s. A deep drop now explains late paths. In 6 runs, 0 or 1 streams were then suspended. In 4
of them the egress limit still fell, to between 3.2 and 6.1 Mb/s, so acknowledgements can limit probes to a steady rate too. One-way delays would
tell the directions apart; that was not tried.

## Open

`drop_matrix --network rural --seeds 1 2 3 4 '^declared_two_s.*_profile'` had stalls in 2 of 8 runs: 29 with two sites, and 1 with two
shards. They began 4.8 and 6.6 s after the drop. In the first, the limit had been 4.5% below the true rate for about 4 s, which is when
the first remeasurement is due. That its padding causes the stalls is a guess.
