# Joining a stored schedule

**Problem.** A start, seek, resume, failover or switch begins away from the stored schedule. The way
to it must be safe, reserve little, take microseconds and need no per-frame index.

## One taut string instead of a stored start rate

The first design stored one rate for each keyframe: the least that starts there with an empty
buffer. That answers one startup delay and one buffer level, and says nothing about a buffer that
holds two renditions, so it was not built. Each entry instead stores how far the frames deviate from
a constant rate. That bounds the decoded bytes from both sides, and every case becomes a taut string
between polylines.

## Speed

The guess was that a join would read about 25 entries and take 1 us. But a prefix ends where the
stored schedule next touches its lower bound, and with a large buffer that is minutes away.

The fix is a binary tree of deviations. A join uses blocks of at most half their distance from the
playout position, so it reads a logarithmic number of entries and the relative error stays bounded.

`join_benchmark 1 0.9` on seven real traces, seeks, warm caches, both binaries at once on a shared
machine. Times are mean / p99:

| Client buffer | Every entry | Tree | Mean peak rate over mean rate |
|---|---|---|---|
| 512 KiB | 6.9 / 22 us | 4.4 / 6.6 us | 1.32 to 1.32 |
| 4 MiB | 44 / 445 us | 4.1 / 8.6 us | 1.49 to 1.50 |
| 32 MiB | 179 / 831 us | 3.7 / 8.3 us | 1.52 to 1.54 |

For comparison, the guard ramp alone needs 1.29 times the rate of a constant-rate title.

Four smaller changes were then tried together and reverted: stack storage in the funnel, fewer
reallocations, cached end points, and a binary search bracketed by the column's trend. The join
functions' share of `planner_benchmark` samples did not fall (about 11%), and one side-by-side run
of `join_benchmark` was worse, 4.7 against 2.9 us. One of them also crashed on a truncated file.

## Faults that the frame-by-frame model found

- **0.5 s buffered is not 0.5 s of guard time.** If the first frame is most of that half second, it
  is complete only at its deadline. It now has a deadline of its own, 0.3 s early. Requiring 0.5 s
  would leave only 0.3 s of the startup to send a keyframe.
- **The meeting point is a constraint too.** Leaving it out exceeded rate limits by up to 10%, and
  was the likely cause of one client overflow in several thousand cases, which has not recurred.
- **A switch could idle the last hop for 2 s**, which a client takes for a failed relay. The first
  guess, a loose overflow bound, changed nothing on 840,000 random requests. It does matter with
  keyframes 10 s apart, so that fix stayed, with a test. The cause was that the lower bound reached
  the new schedule's first offset before the keyframe. That bound now rises gradually, and in the
  same requests a switch idles for less than 0.8 s.
