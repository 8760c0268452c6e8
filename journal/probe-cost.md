# The cost of probes

**Problem.** Padding should take at most 0.2% of an idle link, 3% of a loaded one, and 5% of a node's CPU time. All three are missed.

A temporary build logged each link's totals, and its queueing delay every 23 ms. All runs are `bench` with TLS at `byte_scale` 1 on 12 cores,
which up to three clusters shared. Each figure is of one run, or the range of three.

| Cluster: 3 origins and 4 relays | Origin link | Relay links | Network | Viewers |
|---|---|---|---|---|
| Idle | 10 Gb/s | 1.5 Gb/s | `ideal` | 1 |
| Loaded | 2.5 Gb/s | 1.5 Gb/s | `ideal` | 1,500 |
| Small | 600 Mb/s | 150 Mb/s | `regional` | About 180 |

| Padding, % of origin egress; relay egress; relay ingress | Headroom of 20 to 25% of the link | Headroom of the demand's growth, at least 200 Mb/s (chosen) |
|---|---|---|
| Idle | 3.5; 4.4; 9.9 | 0.47; 2.4; 2.7 |
| Loaded | 21; 20; 20 | 18; 20; 20 |
| Small | 11; 33; 26 | 13 to 14; 31 to 32; 28 to 32 |

With the former headroom, a loaded origin used 0.61 cores against 0.42 without padding, and a relay 0.62 against 0.46. Encrypted padding now goes in batches of 256 KiB
instead of 16. The only run with that was on an overloaded machine, so its gain is not known.

## Why a loaded link gains so little

Its padding is mostly not headroom. Media used 57% of a loaded relay's link, and the demand, with backups and future peaks, was 80%. P3 requires a test of that difference
every 250 ms, for a round trip and at least 40 ms. That alone is about 3%. A relay's links also carry the path probes and the other relays' ingress probes.

A lower floor would reduce an idle link's padding further, but a start's burst and a group of plays can use only the measured rate.

## The queues

On the small cluster, probes raised the mean queueing delay from 3 to 11 ms on a relay's egress, and from 6 to 14 ms on its ingress. With
[long proofs](proven-rate.md#an-uplink-that-limited-full-relays) and the viewers that they admit, it is 19 to 20 ms on the ingress. Each round trip of a start waits in both.
The target there is the whole link, and an egress probe took a mean of 160 ms to keep it 97% busy for one window.

We let any 100 ms in which media and other nodes' padding had carried the target count as a passed probe. A trace suggested 80 to 135 ms more between probes. The delays
were then 10.9 and 15.2 ms, against 10.2 and 15.9 in a run beside it, so that was not kept.

Not tried: alternating probes of the target with probes of the reservations alone. Their margin over a dropped link is smaller, so a noisy window would hide more drops.
