# The suspensions of a deep drop

**Problem.** After [the earlier work](renegotiation.md), an 80% drop of the only origin suspended 76 to 118 of
about 345 streams under `profile`, where the floors required 0 to 30, and 37 to 56 under `peak`, where they
required none. We had blamed the frames before the switch keyframes.

Figures are at `byte_scale` 1/16, and simulated unless they say `bench`, which ran 4 to 9 cases at a time on a
shared machine, for 10 to 12 s after the drop.

## The bound

At the detection, we summed the bytes that each stream must still fetch by each time, from what its client
and its relay held, with a switch to the lowest rendition. Any order of transfers needs at least the highest
sum divided by its time. With 1 s of guard time, as a multiple of the limit:

| The switch is | `profile` | `peak` |
|---|---|---|
| After what the relay has fetched, and 0.5 s ahead (4 and 2 seeds) | 0.99 to 1.25 | 0.85 to 0.95 |
| At the next keyframe, if that is cheaper (8 seeds) | 0.92 to 1.00 | 0.79 to 0.91 |

So those frames force no suspension in a fluid model. The ledger had 1.6 to 1.9 times the limit (1.4 under
`peak`) for three reasons of our own. A deferring stream still held its floor. The origin hop reserved
bytes that the relay had already. And a relay that had fetched one byte past a keyframe kept the whole interval.

The model ignores time that is already lost. In the 0.5 to 0.8 s until the new plans arrive, the link carries
a fifth of its schedules. About 3% of the streams then have under 1 s buffered, and 7 to 10% under 1.5 s.

## Fewer suspensions

| Change, seed 1 | Suspended, `profile` and `peak` |
|---|---|
| Before; the floors require 13 and 0 | 84, 37 |
| Release seven eighths of each floor, buffer 8 s and defer for 8 s | 63, 36 |
| And reserve nothing until the relay's bytes are sent (replaced) | 52, 15 |
| Instead, spend those bytes gradually | 37, 0 |
| The same with a buffer of 17 s; with a deferral of 16 s | 54, 15; 30, 6 |
| Let each stream take the best of nine such pairs | 22, 0 |
| And keep half of each stream's guard time | 28, 0 |
| And switch at the keyframe that leaves the fewest bytes to fetch | 10, 0 |

The last row meets the count, but all 12 runs stalled 1 to 18 streams. The unused floors had been the room in
which the backlog drained, and the surplus suspensions had covered every stream that was about to stall.

## No stalls

| `bench`: free for 5 s | Always suspended under | Stale reads cancelled | Runs that stall | Most stalls |
|---|---|---|---|---|
| 0% | | No | 5 of 6 | 44 |
| 10% | 1.3 s | No | 4 of 6 | 51 |
| 15% | 1.5 s | No | 1 of 6 | 15 |
| 20% | 1.5 s | No | 4 of 12 | 29 |
| 5% | 1.5 s | Yes | 3 of 7 | 4 |
| 10% | | Yes | 3 of 7 | 5 |
| 10% | 1.5 s | Yes | 0 of 7 | 0 |
| 15% | 1 s | Yes | 1 of 7 | 3 |
| 15% | 1.5 s | Yes | 2 of 38 | 5 |
| 22% (kept) | 1.5 s | Yes | 0 of 34 | 0 |
| Before all of this | | No | 2 of 9 | 8 |

We had guessed that more free capacity would end the stalls, and it did not. They came 4 to 5 s after the drop,
in well-buffered streams. A stream has one pending read, and that read still waited at the origin with the
deadline of the old plan, behind every new one. Relays now cancel such a read and repeat it, and cancel those
that a switch or a suspension made unnecessary.

With 15%, `bench` suspended 39 to 62 streams under `profile` and 18 to 48 under `peak`. With 22% it suspends 50 to
79 and 17 to 61, where it had suspended 78 to 109 and 46 to 58.
**That is still more than the floors require.** We chose fewer stalls over that count: without
the 1.5 s rule, two of three `peak` runs suspended nobody, and one of those stalled three streams for 6 to 9 s.
A faster detection would lower both.

On a link with 1,600 streams, the first version suspended a whole batch of 400, because it computed the batch's
share after the downgrades. The share is now that of each second's excess when the batch begins. Three seeds
suspend 80 to 142 instead of 268 to 372, and one of them stalls one stream (with 15%).

A drop from 10 to 2 Gb/s under 8,200 streams then took too long to plan: 0.36 s for downgrades that the release
of floors replaced, and 0.33 s for that. Later batches now skip the downgrades, and try 8 schedules, not 12.

| `bench` at `byte_scale` 1, one run each; no stall | Cleared after | Suspended |
|---|---|---|
| Before | 1.24 s | 2,286 |
| With 15% free | 1.99 s | 1,747 |
| With 22% free, and less planning | 1.31 s | 2,021 |

## Small buffers

The same mechanisms lower the quality removal ratio of a 40% drop. One origin, 6 seeds:

| Change | 1 MiB `profile` | 1 MiB `peak` | 512 KiB `profile` | 512 KiB `peak` |
|---|---|---|---|---|
| Before | 0.99-1.51 | 1.06-1.31 | 0.90-2.45 | 1.05-1.38 |
| A deferral spends the relay's bytes | 0.90-0.96 | The same | 0.88-2.29 | The same |
| And reserves its schedule under `peak` (kept) | The same | 0.90-0.91 | The same | 0.91-1.07 |
| And limit the first downgrades to their share (reverted) | | | 0.86-2.37 | 0.91-0.93 |
| And try five larger relay buffers (reverted) | | | 0.67-1.62 | 0.91-0.93 |

The 1 MiB `peak` figure was measured with the fourth row's limit. Over all topologies, 8 of 192 runs now
exceed 1.1, where 26 did. All have 512 KiB clients and `profile`. Such a link reserves about 1.3 times its
video, because floors exceed the mean rates. On average over time, a downgrade frees at most the video that it
removes. So an excess that lasts needs a ratio of about 1.3, and only releasing floors would lower that. We did
not, because a 40% drop must leave every seek its floor.

## Third changes, and downgrades beside spare origins

The one stream with three changes that we traced was downgraded by both drops, sought, got a lower rendition
and was upgraded. A second drop now prefers streams that the first one spared. In `bench`,
`egress10_two_drops` with seed 7711 still has a third change, which its simulation does not reproduce.

The downgrades of `spare_origins` under `peak` were seeks in both runs that we traced, one of them 5 s before
the drop. That case's 1,500 viewers fill the origins under `peak`, so it has no spare capacity. The renegotiation
itself only moved streams.

[The backlog of a deep drop](deep-drop-backlog.md) and [the entry on small clients](small-buffer-drops.md) continue
this one, and replace its figures.
