# The checks after the last change of 0.4.0

The last change of the product is `24f63f10`. The checks shared one 32-core machine, so none measures speed. [The final measurements](final-measurements-0.4.0.md) have the matrices and the main job.

| Check | Commit | Result |
|---|---|---|
| [The model tester's check of the promises](independent-check-0.4.0.md), with the old disks, the upgrade and the clients of 0.3.0 | `24f63f10` | 18 of 18 scripts pass |
| [The earlier testers' scripts](release-check-0.4.0.md) | `24f63f10` | 115 of 116 pass. The slow one was not repeated |
| The README's commands in a fresh clone, and a file played from the installed `.deb` | `24f63f10` | They pass |
| Seeds 9000001 to 9050000 | The first 15,000 at `2ccfb0bd`, and the others with the final cores | **89 fail** |
| A soak of 30 minutes on `regional`, seed 41 | `2ccfb0bd` | No violation, stall or crash in 153 fault steps and 5,704 failovers. **Three leak checks fail** |

The model tester had let a stock player get 404 once it has had no media for 9 s. That is the documented end of such a stream, so the check stays valid. It would miss a stream that is lost between that time and 9 s after its connection's close.

## The failing script

With two shards, viewers that a drop has downgraded must regain their rendition within 60 s of its end. In two of four runs, 1 and 11 of about 95 had not after 70 s. The script had passed at `5c2679c1` and `ebc619ce`.
Builds and simulations ran beside all of these. The cause is not traced, and it is a known issue.

## Seeds

| First violation | Seeds | Examples |
|---|---|---|
| P4: a stall, or one that outlasts its bound by up to 5.5 s | 40 | 9000758, 9017774, 9035930 |
| Decisions pause for up to 3.2 s | 12 | 9002097 |
| A failover misses its target, but not P5 | 12 | 9002205 |
| More is reserved than measured for up to 3.2 s | 8 | 9001433 |
| Up to three streams are suspended | 5 | 9016544 |
| **P1: a disk is overbooked by 5 to 8%** | 3 | 9018755, 9024167, 9029280 |
| **P1: a shared link is overbooked by 0.1%** | 1 | 9032761 |
| After the repairs, a region admits nobody or a viewer does not play | 3 | 9017780, 9021462, 9049241 |
| P5: a failover takes 3.9 or 4.8 s | 2 | 9003793, 9037942 |
| P3: a drop is detected after 1.16 s | 1 | 9015154 |
| A vanished viewer's reservation stays for 15 s | 1 | 9021343 |
| P7: a segment player's relay | 1 | 9009149. It passes since `40d7f8f0` dates such a connection by its request, or by other timing |

None lost an admission or got a wrong frame. All four overbookings follow overlapping faults. The three of disks stayed within the measured rate, which was older than the disk's slowdown. In 9018755, the origin was paused
0.2 s after its disk had slowed, and a viewer reconnected 0.4 s after it resumed. The others are not traced.

## The soak

Its analysis first ended with an exception, because a store's leader had restarted and the warm-up curve assumed that it had not. With that fixed, the same samples gave:

| Check | Measured | Reading |
|---|---|---|
| A controller's resident memory | 8.2 MiB of growth, against a limit of 7.0; its heap stayed level | That process restarted often, and was older in the last third. Not traced |
| One relay's descriptors | A median of 258, then 306 | They follow its viewers, and were 92 after the last one |
| Streams in the last 120 s | 1 | It was parked for a vanished viewer. No other stream and no reservation remained |
