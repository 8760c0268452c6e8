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

## Stalls after a cleared drop

With two sites or two shards, 9 of 16 runs on `regional` and `rural` (`byte_scale` 1/16) had 5 to 63 stalls, most from about 5 s after the drop.
We guessed the remeasurement probe, and then BBR, which an origin restarts only on a drained connection. Restarting it regardless left stalls
in 2 of 10 runs. `ss` in the origins' namespaces showed the cause: padding took 20 to 30% of the link for the whole time in which media was backlogged. Each
probe added the difference between the limit and the *delivered* media, so whatever padding displaced was padded again.

| Variant | Runs with stalls | Other effect |
|---|---|---|
| Every probe yields whenever media is delayed | 0 of 16 | Long probes left the link idle between bursts, and read 49 of 60 Mb/s as a drop |
| A long probe yields only until the media has caught up (chosen) | 1 of 20 | In that run a long probe from before the drop set the first limit. A falling rate now restarts the count |

The backlog detector needs 60 ms of samples, which is most of a short probe, so the signal is the kernel's smoothed round trip.

## Late detection

20 of 50,000 seeds detected a shared link's drop after 1.05 to 2.9 s.

| Cause | Change |
|---|---|
| Near the relays' ingress, three long probes had to agree | The least queueing delay of all connections in the window: bursts do not keep every relay's link full |
| An origin's own probe filled its link, so its paths were ignored and the suspect changed in each probe | Such paths support a wider bottleneck, but form none alone |
| A short probe read as little as half the rate, so the long one offered too little | It offers up to twice the rate, and only long probes set a limit |

At full size, a downlink's drop inside a full 18 Gb/s link took 4.2 s to detect. A full link explained any backlog on its paths, although its own queue would
delay all of them. With that corrected, one run took 0.40 s.

A first limit used to follow a lower short probe, and then held for 8 s or more. That may be why a half-full link once admitted nobody for
15 s on separate machines; the run was not repeated.

Two shards could replace each other's long probes forever on `poor`, which left `measured` at 0. An origin now finishes the running probe.

### The remaining late detections

Four of 50,000 seeds were still late, too few to compare variants. A temporary build gave every seed that has a shared link one drop of
28 to 40%, and ended it 2.5 s later. About one such run in eight overcommits the link.

| Cause | Change |
|---|---|
| An origin's burst made other paths late, so the suspect changed from a downlink to the whole backbone and the count restarted | A shared queue delays all its paths equally. A link whose paths all wait longest is blamed first |
| A long probe for another suspect offered too little to show a shortfall | A standing queue makes the link a suspect |
| A false suspect's long probe tested nothing else, and a full interval followed | The interval counts from the last probe of all links |
| A short probe read over 20% high, so the long one looked like a falling rate | With a standing queue the limit falls at once, and another long probe follows |
| All origins were running their own probes | That no longer dismisses an existing suspect with a standing queue |

| Variant | Seeds | Drops detected after 0.8 s; 1 s |
|---|---|---|
| Before | A; B | 14; 6 of 201, and 16; 3 of 216 |
| The first two changes | A | 13; 2 of 202 |
| The first three, and no second probe if the previous one carried as much | A; B | 9; 2 of 203, and 16; 5 of 198 |
| The same, and a probe that met too little media is repeated | A | 12; 2 of 201. With padding in place of the media, 13; 4 of 208. Not kept |
| All five, and any falling rate with a standing queue lowers the limit | A; B; C | 6; 1 of 202, 9; 1 of 201, and 6; 3 of 322 |
| All five (chosen) | C | 15; 3 of 349 |

The faster variant failed with real processes. Four clusters on 12 cores each took a burst of 550 TLS plays, and it lowered a healthy
link's limit in 3 of 12 runs, against 0 of 12 for the chosen one. In the late runs that were traced, an origin's own probe hid its paths, or another
link had a wrong limit.

## A drop during a takeover

With the leader killed 0.4 s into a drop, detection took up to 1.45 s and clearing 2.09 s. The standby's timeout of 0.6 s alone uses up
the first second, so replaying the origins' reports at the standby could not meet the bound, and was not built. Instead, nodes tell
the standby when their connection to the leader closes, and it claims the log once most have. The fenced append makes that safe.

| Leader, at six times from 0.05 s before the drop to 0.6 s after it (simulated, `regional`) | Detected | Cleared |
|---|---|---|
| Killed | 0.35 to 0.92 s | 0.40 to 0.95 s |
| Loses power, which closes no connection | 0.48 to 1.54 s | 0.52 to 1.59 s |

## Probes across a node's failure

| Problem | Change |
|---|---|
| A probe during which a relay failed was discarded. In a shard that does not order probes that took over 600 ms, so `measured` expired as failovers needed it | The probe's rates are lower bounds whatever failed, so they renew `measured` |
| Seed 99118217 of `29d4c0e`: a long probe filled the two relays that a silent third left, and their sum became the uplink's limit until the third was known to be down | A limit that is newer than an unreachable relay's last answer is compared with the remaining relays at once |
| An origin without a controller reported nothing, so the link seemed to carry less than its reservations for over 2 s | Its last known media covers reservations, and the other origins send its padding |

We did not omit a relay from the sum as soon as it missed one command. A real drop delays commands too, and would then look like full relays.

## The played share of a bottleneck

`bench` played 71 to 79% of a full link from 20 to 40 s, and the simulation of the ramps 74 and 78%, so TCP was not the cause.
Every stream is then young, and its schedule also fills the client's and the relay's buffers. A simulated declared link played 78% from
20 to 40 s, 84% to 60 s, and 88% to 120 s. The matrix therefore measures from 75 to 150 s.

## Open

A machine that pauses for 50 ms takes a quarter from a long probe, which lowered the limit of a healthy link on a busy virtual machine. Measuring
every drop under 30% twice prevents that, but 3 of about 7,500 single-fault seeds were then detected after 1.04 to 1.15 s, against none of 5,000
before, so that is not built in.
