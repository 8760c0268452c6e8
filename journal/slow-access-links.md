# A viewer's own link

## Problem

When a viewer's link fell from 50 to 3 Mb/s under a 6 Mb/s title, it stalled 18 times in 2 minutes, and every restart was in the top rendition.

## Design

`AccessMonitor` on the relay uses only the acknowledged offset, which the relay polls at each step anyway, so it needs nothing from the player.

- A byte that is unacknowledged after two round trips, with an open window and steady progress, shows a busy link. After 1.1 s of that, the delivered rate is the link's.
- Meanwhile the relay keeps only two steps of the link in the socket, so that the switch can come at an earlier keyframe.
- The leader lowers the stream's best rendition for 25 s after each report. The limit is not logged, and the relay repeats it. The downgrade is an ordinary recorded change.
- While a limit holds, the relay samples 240 ms after each write. A write that is still under way renews the limit, and one at 1.4 times the rate ends the renewals.

## Measurements

`simulate` on `regional`: 40 viewers with 16 MiB buffers and variable titles of 6 Mb/s. Their links fall from 50 to 3 Mb/s for 60 s. One seed.

| Build | Stalls | Viewers that stalled | Upgrades while the link was slow |
|---|---|---|---|
| Switch off | 534 | 39 | |
| Three slow writes in a row renew a limit | 29 | 7 | 34 |
| Any slow write renews it; each write's time is kept | 23 | 7 | 5 |
| The same after unrelated changes of the planner, as is the first row | 30 | 6 | 3 |

All 40 played the top rendition within 50 s of the recovery. On `rural` with healthy links, 40 viewers caused no report in 170 s.

**The target of no stall is missed.** Of four stalls that were traced, one was detected a second late. In the others, the socket already held 512 KiB,
which is 1.4 s of the link, and the next unsent keyframe came too late.

## What failed

| First version | Effect |
|---|---|
| The age of the oldest byte was taken from the last write | A full socket is written every 20 ms, so the backlog looked young, and detection took 2.6 s instead of 1.2 s |
| A write that was acknowledged in time reset the evidence | Quiet scenes ended the limit, and viewers alternated between renditions |
| The simulation delivered a write as one message | On a slow link that took over a second, and clients failed over |

## Remaining steps

`adapt_to_access_links` is off until steps 1 and 2 are done.

1. Test stock players that read at their playback rate. Their windows are closed only at times, so they may look like slow links. `tcpi_rwnd_limited` would tell them apart.
2. Let the testbed shape each viewer's link, and let drawn seeds change it. Only `simulate` accepts `viewers/access`.
3. Reconnect a set-top client at its acknowledged offset, which discards the socket's bytes and gains a keyframe.
4. A failover loses the measured rate, and so does a takeover until the next report. A stalled client's locate should apply the limit at once.
