# A fair opponent: nginx with adaptive players

## Problem

A comparison with HLS says little unless the opponent is tuned as well as we could tune it. The
first player stalled 219 s for each hour played after a 40% drop. That would have made a flattering
plot, and most of it was our own fault. All runs are at `byte_scale` 1, one for each cell, on a
shared 32-core machine.

## Size

A smaller `byte_scale` would buy more viewers, but at 1/16 a viewer gets 10 packets a second, and
competing TCP connections would depend on retransmission timeouts. That would hurt only nginx, so we
did not try it. With 12 relays of 150 Mb/s, a Wavelength run takes 1.4 cores.

Small links cost Wavelength a little. With a 25 s ramp, `wavelength plan` played 72% of the goodput
with these relays, 74% with 12 of 600 Mb/s, and 79% with 30 of 1.5 Gb/s. The ramp mattered as much,
because startups reserve more than the mean rate and a refused viewer never returns: 575 viewers
with 25 s, 633 with 60 s, 647 with 120 s and 680 with 200 s. The sweep uses 60 s to fit 10 minutes.

## Tuning the player

Three relays at 100% load, a 25 s ramp, and a window from the drop at 45 s to 90 s. The parameters
are options of `hls_bench`. The download fraction is the part of the buffer level that a download may
take at the measured throughput.

| TCP | Reservoir s | Cushion s | Download fraction | Steady: top viewers | Steady: always top | Drop: top viewers | Drop: stalled s/h |
|---|---|---|---|---|---|---|---|
| BBR | 8 | 14 | 0.5 | 177 | 90 | 116 | 124 |
| CUBIC | 8 | 14 | 0.5 | 176 | 98 | 102 | 17 |
| CUBIC | 8 | 14 | 0.2 | 175 | 105 | 98 | 15 |
| CUBIC | 8 | 14 | no limit | 173 | 101 | 101 | 15 |
| CUBIC | 4 | 10 | 0.5 | 178 | 133 | 115 | 39 |
| CUBIC | 4 | 10 | 0.2 | 176 | 128 | 112 | 26 |
| **CUBIC** | **8** | **8** | **0.5** | 178 | 120 | 111 | 24 |
| CUBIC | 6 | 24 | 0.5 | 171 | 93 | 90 | 9 |
| CUBIC | 12 | 14 | 0.5 | 167 | 71 | 91 | 12 |
| CUBIC | 12 | 24 | 0.5 | 165 | 78 | 84 | 6 |
| CUBIC | 16 | 24 | 0.3 | 160 | 79 | 80 | 8 |

We blamed the player for the first result, but six other settings only moved it between 119 and
289 s. nginx had inherited the machine's default, BBR, while our nodes select CUBIC. CUBIC alone cut
the stalled time sevenfold, so the testbed's routes now name it. We also expected much of the
download limit, and it matters only with a small reservoir.

The rest is a trade-off. We chose 8 s and 8 s, which is within 4% of the most top-rendition viewers
under CUBIC. A player that gives up a quarter of them after the drop stalls a quarter as long.

## Discarded runs

When other work filled the machine, nginx left its links partly idle. The drop at 125% played 793
and then 650 Mb/s on links that carry 1,033, with 164 and 221 s stalled. Wavelength stalled 333
viewers at a load average above 200. We repeated the nginx runs that showed this; the plot has the
last run of each. The drop at 75% played only 1,010 to 1,018 Mb/s in three such repeats, against
1,174 at 100%. We did not find out why; abandoned downloads are one suspect.

## Result

We expected admission control to win on stall-free viewers under overload. It does not: the lowest
rendition has a quarter of the top rate, so adaptive players fit even at 150% load after the drop,
and most never stall. What admission buys is constant quality and far less stalled time, for fewer
viewers. [The plot](../docs/compare-hls.md) has both sides.

The drop also exposed faults of ours, with 1 to 5 stalls in each run. Streams with 2 s buffered were
moved to relays whose own drop was not yet reported. A relay's estimate rose from 84 to 94 Mb/s for
a second on a link that carried 86. And 13 of the 14 stalls of one sweep came within 17 frames of a
start or seek.

## Runs that share a machine

Three nginx runs on one 8-core machine had 7, 102 and 296 stalled viewers on steady links at 50, 75 and
100% load. Alone, each had none. The published nginx runs are therefore all from runs alone.
