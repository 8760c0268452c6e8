# Scene downgrades

## Problem

With cache windows, a release of 6 Mb/s still had 32% of 60,000 plays refused for 45 minutes, and 51% of 80,000 for two hours. Its viewers reach the most demanding scene together,
so a relay's egress was full in that scene while it played 22 to 46% at present.

## The bound

Rates are multiples of the title's mean. The audience's rate is averaged over the 30 or 60 s in which it starts. The *physical* rate is the least that any schedule needs, with no guard time.

| | Episode, 16 MiB | Film, 8 MiB | Film, 16 MiB |
|---|---|---|---|
| Peak of one stored schedule | 2.40; 3.02 with the 8 MiB one, which admission prefers on an idle link | 3.76 | 2.92 |
| Peak of the audience on stored schedules | 2.33; 2.58 | 2.56 | 2.47 |
| Physical | 2.03 | 2.27 | 2.07 |
| What the relays have for each viewer | 1.9 | 1.5 | 1.5 |

So the peak is not 3 times the mean, but it exceeds the links even physically. The guard time adds 13 to 19%. The spare (1 to 2%) and the seek headroom (0.4%) matter little, and floors not at all.
If nobody leaves the audience, at most 94% of the episode's and 69% of the film's viewers can play that scene at the top.

But they do leave it. At 4 seeks an hour, 15% are still together after the 28 minutes to those scenes. **The peak is in the reservations, which must assume that nobody seeks, and hardly ever on the links.**

## Options

| Option | Why not |
|---|---|
| Reserve only the next minutes | P1 covers every future second, and a playing stream must not depend on a controller |
| Always use the client's whole buffer | 11% for the episode, of the 32% that are missing |
| The lowest rendition from the first full scene to the end, and upgrades later | Later plays would take the capacity between the scenes, and without a controller the viewer stays low |
| Downgrade only the plays that do not fit | The first viewers fill the scene, which then has no room even for the lowest rendition |
| **Plan the lowest rendition for single scenes, leave room for later viewers, and remove the downgrade in time** | Chosen |

A plan is a chain of ordinary joins, so relays, the ledger and the checker needed no change. No field marks a scene: only a scene has an upgrade that is over 30 s past the sent offset.
Each new plan drops the unsent scenes and finds its own. The lowest rendition is used because relays cache only it and the top.

## Measurements

`wavelength plan`, one run each. A *tenth* has 30 relays, and a tenth of the load and of the origins' rate.

| Case | Refused before | Refused | Scenes played lower | Least share at the top |
|---|---|---|---|---|
| Episode, a tenth, with only this change | 30.6% | 0 | | |
| Episode, 60,000 plays, its first 90 s | 32% | 0.5% | | 97.1% |
| Episode, a tenth, to its end | | 0 | 0 | |
| Film, a tenth, its first hour | 51% | 0 | 117, of 8,000 viewers | 93.9% at 210 s; over 99% from 420 s on |
| Film, 80,000 plays, to its end | 51%, in a tenth | 0 | 1,564 | 100% in each of the samples, which are 10 minutes apart and so miss the first minutes |

The film misses 97% from 90 to 360 s, before its first demanding scene and with 40% of the egress free. We infer that those viewers have sought to positions whose top window is not ready.

`tests/simulation/scenarios/scene_downgrades.toml` has an audience that stays together: a third of it plays the scene lower. It had no violation in 20 runs on `regional`: plain, without a cache, with
frequent seeks and pauses, with a relay's failure or a 40% drop before, at and in the scene, and without any controller throughout the scene. Neither had 72 further runs on `regional` and `rural`, with relay buffers of 900 MiB,
stock players or HLS players. In one `bench` run on `regional` at `byte_scale` 1/16, 106 of its 190 viewers were in the lowest rendition at once, and 40 later replaced their streams, with no refusal, stall or violation.

The first version took ten times the planning time, because each splice compared the whole prefix with its window. Stopping at the time from which the window cannot be overtaken left twice the time of the run that refused 31%.

## Regions with full backups

A model tester found that regions of under 10 relays got almost no scene downgrades. The test for an audience's peak counted only the relay's own streams, although full backups
rise with the same scenes, so it passed only when the scene was already full. A full backup also reserves the peak of each 16 s block, so a downgrade that ended within a block freed none of it.

The table has the refused share in `wavelength plan`, one run each: 300 plays of 5 Mb/s in 30 s for each relay but one, on 2 Gb/s relays, of a title with scenes of 2.5 to 3 times its usual rate.

| Relays, client buffer | Before | The peak includes the spare | Downgrades also cover whole blocks |
|---|---|---|---|
| 2, 4 MiB | 39% | 21% | 17% |
| 3, 2 MiB | 43% | 28% | 8% |
| 3, 4 MiB | 37% | 12% | 14% |
| 4, 4 MiB | 34% | 9% | 10% |
| 6, 4 MiB | 18% | 6% | 7% |
| 9, 4 MiB | 12% | 5% | 5% |

No case has fewer viewers at the top rendition throughout than before. Ten relays, with floor backups, refuse no client of 4 MiB and 8% of those of 2 MiB. We have not traced the remaining refusals.

## Open

- A release whose first 30 s do not fit is still refused.
- An intermediate rendition would often fit, if relays cached it.
