# A fairer baseline than `peak`

**Problem.** `peak` holds a title's highest rate until the end, also after that scene. A system that reserves constant rates
could release it, so the ratio of `profile` to `peak` flatters `profile`.

`remaining_peak` (`ec4f816`) reserves in each second the highest rate of the rest of the schedule. It chooses schedules as
`peak` does, and needs no change of the reservation as peaks pass.

Viewers in `wavelength plan scenarios/full_relays.toml`, with full backups:

| Titles, seed | `profile` | `remaining_peak` | Ratio | `peak` | Ratio |
|---|---|---|---|---|---|
| Generated, 1 | 19,451 | 10,064 | 1.93 | 9,495 | 2.05 |
| Generated, 2 | 19,495 | 11,121 | 1.75 | 10,610 | 1.84 |
| Generated, 3 | 18,652 | 10,416 | 1.79 | 9,753 | 1.91 |
| Real, 1 | 18,941 | 9,647 | 1.96 | 9,259 | 2.05 |
| Real, 2 | 19,396 | 10,303 | 1.88 | 9,972 | 1.95 |
| Real, 3 | 18,756 | 9,752 | 1.92 | 9,359 | 2.00 |

[Floor backups](floor-backups.md) add about 3% to every policy, and change no ratio by more than 0.02.

These viewers have played for under 150 s, so few peaks have passed. In `six_hour_evening.toml`, with floor backups, the two
baselines differ more:

| Titles | `profile` | `remaining_peak` | Ratio | `peak` | Ratio |
|---|---|---|---|---|---|
| Generated | 19,986 | 11,300 | 1.77 | 9,378 | 2.13 |
| Real | 19,965 | 10,588 | 1.89 | 9,370 | 2.13 |

So `profile` does not carry twice the viewers of the better baseline.
