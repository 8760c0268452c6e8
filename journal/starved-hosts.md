# Capacity on hosts that lose CPU time

[The manual](../docs/capacity.md#starved-hosts) has the rules.

## The problem

At [the full size](full-size-with-media.md), healthy links got about 1,670 limit changes, and each cost the leader up to thousands of stream changes. A run at two fifths of that size recorded each CPU's steal time:

- All 15 decreases of a node's limit were on one machine. In the half second before each, every CPU had lost 50 to 92%. A machine with 20 to 47% had none.
- That starvation lasted **three minutes**, and not seconds as we had assumed. The first design accepted a limit after 10 s of it, and was dropped for that reason.
- Every packet crosses a tunnel process, so a stolen CPU delays packets while the node's own thread is on time. A standing queue of 40 ms had also cancelled the allowance for late wakeups.
- An origin that had delivered 440 Mb/s for minutes got a late-delivery limit of 122 Mb/s, with no stall before it.

`simulate --max-steal` had stopped only programs. With `--steal-from-links`, `--burst-steal` and `--nodes-per-machine`, it reproduces false limits. That model is harsher than a tunnel, because a stopped link never catches up.

## Options

| Option | Result |
|---|---|
| The kernel's steal time, as the mean of the node's CPUs | Chosen. The most stolen CPU is too noisy over half a second |
| The node's late wakeups, with the same weight | **Failed.** With three clusters on four cores they were 50 to 70%, and three real drops took 3.4, 6.1 and 10 s, although one of them was measured at 34.4 to 35.8 Mb/s eight times. They now count only if the delivery has also stopped for 50 ms: 0.53, 0.56 and 1.16 s |
| The host's pressure stall figures | Not built. They count waiting threads, like late wakeups |
| A real drop is even | Chosen for 40% and more. It cannot decide alone, because stops of 6 ms look even in slots of 20 ms |
| A stopped link has its whole rate in between | Chosen: the upper quartile of the slots must be slow too |
| A limit above the reservations can wait | Chosen on a disturbed host, because P3 does not apply to it |
| End a suspect limit without the hold-down | Chosen: within 2 s instead of 6 in the unit test. It shortens refusals, but the changes have happened by then |
| Only a backlog of 1.25 s limits a starved origin | **Not enough.** At the full size, an origin with 49% of steal still got two such limits. It now gets none, and its streams fail over singly. The rule remains for a CPU quota |

## Results

Simulated: 16 origins, 120 relays, about 5,800 plays in 60 s, `regional`, `--max-steal 0.3 --burst-steal 0.6 --nodes-per-machine 6 --steal-from-links`. Cells are changes for a drop; refusals.

| Build | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before | 1,684; 625 | 316; 0 | Not run |
| Steal time, confirmation and the late-delivery rules | 204; 2 | 19; 0 | 10; 0 |
| And the upper quartile, the 2 s mean, and no limit after 10 s | 0; 2 | 44; 0 | 16; 6 |
| And late wakeups only after a stop, with fewer timestamps | 1; 0 | 49; 0 | 62; 11 |

The rest come from the first half second of a burst, when the mean is still 27 to 39%. On separate machines, the full size with the last of those builds had 4 false limits, and 20 refusals and no stall in its first 220 s. Its median steal was only 2 to 3%, with four origins at 30 to 49%.

Real drops by 40%, simulated with 0 to 30% of steal, 20 seeds for each kind of link: the slowest detections were 1.48 s on an origin, 0.65 s on an ingress, 0.59 s on an egress and 1.18 s on a shared link. Four of the 80 took over 1 s.
In the three on the shared link, the queue read as 0 in the middle of a measurement, which began again.

## A site's drop that was never found

In that full-size run, a drop of ten origins' uplink got no limit in 30 s. The leader logged no measurement, and no slots were recorded, so the cause is inferred. A link's queue was the least delay of its paths, here of 100.
That shaper gives each origin its own queue, so an origin below its share shows none, and the delays of a starved origin or relay are subtracted from its paths.

Now up to a quarter of the paths may show no queue. A slot also waits longer for reports during a measurement, and the time in which the leader was busy does not count as waiting. They were measured only together: 20 origins, 30 relays, five seeds, the steal above with two nodes on a machine.

| | Detection, s | Cleared after, s |
|---|---|---|
| Before | 1.56, 3.72, 0.79, 1.79, 2.81 | 1.64, over 6, 0.85, 2.81, over 6 |
| After | 0.70, 0.57, 0.65, 0.72, 1.10 | 0.75, 2.92, 0.80, 0.84, 1.24 |

The same run counted a negative slot, and raised an origin's limit 26% above its cap. Each selectively acknowledged segment had counted as a whole one, which is 60 KB on that network. It now counts as the mean outstanding segment. That was not measured.

## Cost

12 origins, 4 relays with 500 viewers each, `regional`, TLS, `byte_scale` 1/16, no steal, one run each, mostly at `-O1`. Socket readings took 27% of a relay's `capacity` thread, and sending datagrams 17%.

| `capacity` thread | Before | After |
|---|---|---|
| A relay: share of a core; wakeups; datagrams sent each second | 3.2%; 400; 758 | 2.25%; 303; 416 |
| An origin | 2.0%; 381; 283 | 1.6%; 298; 149 |

Quiet paths get a timestamp in every third slot, a socket is not read within a round trip of its write, and a reading is repeated only after 1.5 ms. Path reports go only to leaders, which halves them. They were under 0.2% of a leader's core thread.
Slots of 60 ms on quiet nodes would cut the rest by up to two thirds, but would add about 120 ms to each detection, and were not built.

## A limit that is too high

One measurement of 200 ms errs by up to 3.6%. Lowering every estimate would waste that much on all dropped links. In three recorded drops, the slots between two timestamps of 8 ms or more added up to -2.0, -0.1 and 0.0% of the true rate, and those of 3 ms to -5.6, -1.7 and -5.3%.
So slots count from 10 ms, and replace the limit once 600 ms of them are 2.5% below it. The first version also fired in the first slots of a second drop, and so now needs the last three slots to agree. Afterwards the black-box test of a drop on a full link passed 15 of 15 runs, one of them with a correction. That is too few to show the end of a failure in 40.

## A late path's limit that was too high

`unmatched_bottleneck.toml` on `regional` was overcommitted for 15.2 s. We suspected the rules above, but the path got its limit on time, after 3.2 s. That limit was 7.32 Mb/s, and the path carried 7.17.
A read counts when it completes, and this path completes about 20 of up to 80 kB in the meter's 800 ms, so two windows in a row were 5% too high. The full limit then explained the path's lateness, and nothing lowered it.

The reported rate is now also at most the backlog's mean over up to 2.5 s. Seeds 1 to 30 on three networks:

| | Limits above 7.173 Mb/s | Highest | Lowest | Overcommitted for over 5 s |
|---|---|---|---|---|
| Before | 5 of 90 | 7.349 | 5.801 | 15.2, 5.7 and 5.3 s |
| After | 0 of 90 | 7.173 | 5.801 | 5.7 and 5.3 s |

The other two, `rural` seed 2 and `ideal` seed 8, are late detections on paths that lost less than the 40% of the manual's bound. A late-delivery limit that is slightly too high is still not corrected.

## The drop matrix on real processes

`profile`, seed 1, `regional`, four cores of a machine that was compiling, almost no steal. Cells are detection/clearing in seconds and the estimate's error. Bold ones missed a target. A is the first build, in which late wakeups
counted like steal. B and C have the correction of limits, and D also the rules for wide links. A to C ran two clusters at a time, and D one. In every run with stalls, the load processes were at least 0.37 s late.

| Case | A | B | C | D |
|---|---|---|---|---|
| `both_directions` |  |  | **0.57/0.57, 5.7%; 1064 stalls; 3 changes** | 0.50/0.54, 3.3% |
| `declared_downlink` |  |  | 0.36/0.64, 1.9% |  |
| `declared_drop` | 0.32/0.45, 0.2% |  | **0.38/1.25, 3.5%; 3 changes** | 0.34/0.45, 1.2% |
| `declared_one_path` | No excess, 2.1% |  |  |  |
| `declared_overlapping` | 0.56/0.85, 2.6% |  | 0.53/0.64, 3.2% |  |
| `declared_takeover` |  |  | 0.32/0.61, 1.1% |  |
| `declared_two_shards` |  |  | 0.38/0.63, 2.6% |  |
| `declared_two_sites` | 0.33/0.47, 0.8% |  | 0.32/0.45, 1.7% |  |
| `egress3_drop` | 0.44/0.51, 3.0% | 0.42/0.47, 2.3% |  |  |
| `egress3_idle_drop` | **No excess, 4.2%; 125 stalls** |  | **No excess, 7.3%; 396 stalls** | No excess, 16.5% |
| `egress3_new_streams` |  | 0.43/0.50, 2.7% |  |  |
| `egress3_takeover` |  |  | 0.39/0.54, 1.1% |  |
| `egress3_two_drops` | 0.40/0.49, 3.2% | 0.50/0.55, 2.3% |  |  |
| `ingress3_drop` | 0.49/0.55, 0.4% | 0.44/0.51, 0.4% |  |  |
| `ingress3_idle_drop` | No excess, 0.0% |  | **No excess, 0.0%; 267 stalls** | No excess, 0.2% |
| `ingress3_new_streams` |  | 0.45/0.50, 0.1% |  |  |
| `ingress3_takeover` |  |  | 0.46/0.67, 0.2% |  |
| `ingress3_two_drops` | 0.46/0.52, 0.3% | 0.40/0.47, 0.1% |  |  |
| `origin1_drop` | 0.36/0.44, 0.1% | 0.34/0.46, 0.4% |  |  |
| `origin1_idle_drop` | No excess, 0.1% |  | No excess, 0.4% |  |
| `origin1_new_streams` |  | 0.47/0.55, 1.2% |  |  |
| `origin1_takeover` |  |  | 0.34/0.64, 0.1% |  |
| `origin1_two_drops` | **0.43/0.49, 0.0%; 3 changes** | **0.40/0.47, 0.0%; 3 changes** |  | 0.52/0.58, 0.3% |
| `origin3_drop` | 0.42/0.48, 1.4% | 0.40/0.44, 0.5% |  |  |
| `origin3_idle_drop` | No excess, 0.6% |  | No excess, 3.1% |  |
| `origin3_new_streams` |  | 0.49/0.55, 0.5% |  |  |
| `origin3_takeover` |  |  | 0.37/0.51, 2.2% |  |
| `origin3_two_drops` | 0.39/0.44, 1.1% | 0.46/0.52, 0.7% |  |  |
| `undeclared_downlink` |  |  | 0.52/0.77, 4.1% |  |
| `undeclared_drop` | 0.41/0.54, 0.3% |  | 0.38/0.57, 0.2% |  |
| `undeclared_one_path` | **0.77/4.16, 4.0%; 771 stalls; 3 changes** |  |  |  |
| `undeclared_overlapping` | **12.69/13.79, 64.1%; 35 stalls** |  | **0.41/2.33, 8.0%** | **0.66/0.75, 9.5%** |
| `undeclared_takeover` |  |  | 0.37/0.65, 2.2% |  |
| `undeclared_two_shards` |  |  | 0.35/0.52, 2.6% |  |
| `undeclared_two_sites` | 0.35/0.46, 3.3% |  | 0.36/0.49, 2.6% |  |

Between A and B, `undeclared_overlapping` also had 0.60 s and 4.4%, and with seed 2, 0.52 s and **7.7%**. Three cases beside eight busy loops admitted too few viewers to test anything. The runs with three clusters are in [the options](#options).
On the last build, `steady` and `declared_steady` ran together for 620 s without a limit, a late-delivery link or a violation.
The other cases, `peak` and `rural` did not run.

## Remaining work

1. Repeat the site's drop on separate machines, with the leader's slots.
2. A process that delays packets and waits for a CPU, such as `bench`'s delay line, shows no steal. With `half_of_relays_fail` on four overloaded cores, one ingress and one shared link still got false limits.
3. Nodes that run for 20 ms of every 100 still do not clear a shared link's drop in 2 s.
4. The estimate behind a second queue is still up to 10% off.
5. In `egress3_idle_drop`, 1,650 plays arrive in 0.5 s, and their handshakes probably count as lost capacity. A correction of up to 10% lowered the limit further, to 13 to 17% below the link for 6 s (three runs), against 4% in the one run of build A. It now corrects at most 6%, and did not act in three more runs, but the first estimates there were 6, 13 and 14% too low. In three of those six runs, healthy relays also got limits 7 to 17% too low. Whether the fewer socket readings or the filler contribute was not traced.
