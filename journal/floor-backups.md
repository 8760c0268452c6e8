# Backups at the lowest rendition

**Problem.** A backup relay reserved each stream's whole schedule. That kept 3.8% of 30 relays idle, and
`six_hour_evening.toml` played 90.8% of the goodput. The target is 93%.

A backup at the floor is not a proof, as the full one is. The frames before the switch keyframe are still of the former
rendition, and the floor assumes a buffer that the lowest rendition has filled. The plan options that use the whole link, or
that make other streams shed load, cover the difference. No new option was needed.

## Which claims are floors

| Option | Result |
|---|---|
| Every link after a relay's failure | 93.3% played. 10 of about 7,000 single-fault seeds failed, two with P4. In the one that we traced, the failover fitted every limit and took 1 s to enter the log. We infer that it waited for a probe: shared links are measured for the ledger's demand, which no longer had the refetch |
| Only the backup relay's egress and ingress | Chosen. Also 93.3% |
| The backup origin too | Not built. A relay changes to that origin by itself, with its schedule unchanged, so the link would be overloaded until a controller had shed the excess |
| Full backups for clients that buffer under 8 s | In the 12-relay runs below, 18 stalls instead of 29, and 2% less video. Not kept: it gives up a quarter of the gain |

## Failures on `rural`

Simulated, with `rural.toml` at 400 Mb/s of ingress and more demand than capacity. Each cell has full backups, then floor
backups. No run had a violation or a suspension.

| Relays, fault, runs | Goodput played | Downgrades in a run | Failovers with a stall | Longest failover, s |
|---|---|---|---|---|
| 6, kill, 12 | 59.7; 64.0% | 21; 65 | 0 of 564; 0 of 669 | 0.96; 0.79 |
| 6, silence, 12 | 59.8; 63.6% | 20; 61 | 1 of 548; 5 of 638 | 1.90; 2.45 |
| 12, silence, 48 | 63.7; 69.2% | 14; 39 | 11 of 2,435; 29 of 2,647 | 2.19; 2.08 |

The window includes the ramp. With the scenario's own 150 Mb/s of ingress, floor backups had *fewer* stalls and
downgrades, which misled us at first: the uplink's measurement kept the relays from filling.

All 36 cases of `fault_matrix --simulate` on the six relays pass with either choice. On `bench` at `d55787e`, with floor backups and
300 Mb/s of ingress, a relay's kill, pause and isolation had no violation: failovers took at most 1.40, 1.96 and 1.92 s, and 1 of 162 stalled.

Of seven stalls that we traced, none had waited more than 0.2 s for its plan. The viewers had little video when the relay
fell silent. We infer that a fuller link has less idle capacity for leads.

## Small regions

We ran only the random seeds that have a relay failure, with each choice. Their regions have 2 to 4 relays.

| Sweep | Full backups | Floor backups |
|---|---|---|
| First, over 1,200 seeds | 3 missed a failover's target | 1 missed it; 1 broke P4 behind a false limit of a shared link |
| Second, about 3,500 seeds | 2 missed it; 1 broke P3 | 2 missed it; 3 broke P4, all in regions of two relays |

The survivor of two relays is exactly full, and a failover has no other relay to try. So the setting's minimum is 3. In the two
seeds that we traced, a failover waited for unmeasured capacity of a shared link; `8013ff0` later made other streams shed load for it.

## The default

Regions of 10 or more relays use floor backups (`ec4f816`). They gain 3 to 8% of their viewers at all times, and a failure
costs more downgrades and about twice the short stalls. Smaller regions gain more, but one failure then reaches a large part of
their viewers. The threshold is a judgment; we measured only 6, 12 and 30 relays.

The threshold counts failed relays too, or the first failure would enlarge every backup when capacity is scarcest. A region that is down to
two active relays plans full backups (`8063f7e`); its older streams keep their floors.
