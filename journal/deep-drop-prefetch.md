# Why suspended streams did not resume

**Problem.** A drop from 10 to 2 Gb/s under 8,200 streams of 0.9 Mb/s [suspended](deep-drop-backlog.md) about 850, where the
floors required 183, and 790 were still suspended 10 s later.

All figures are simulated. Unless they say otherwise, they are for that case at a quarter of its size (2.5 Gb/s,
`byte_scale` 1/4) under `profile`.

## What held the capacity

We suspected higher renditions, upgrades, queued requests and slow resumes. But only 2 of 1,831 playing streams were above the
lowest rendition, and the link was full. Seed 1, 3 s after the drop and with 226 streams suspended:

| Seconds ahead | 0-2 | 8-12 | 16-24 | 32-48 | 64-96 |
|---|---|---|---|---|---|
| Reserved, in percent of the limit | 95 | 97 | 99 | 96 | 95 |
| Scheduled bytes | 94 | 97 | 98 | 96 | 95 |
| Video played, in the lowest rendition | 82 | 84 | 88 | 90 | 93 |
| Mean buffered video, in seconds | 5.0 | 5.1 | 6.0 | 7.4 | 8.9 |

The first seconds go to the frames before the switches. After them, every stream fills its buffer at the same time, because
each join minimizes that stream's own peak rate.

The last column shows a limit of the target. The floors require 48 suspensions here, and with so few the video alone would take
about 102% of the link. A floor covers such scenes from a full buffer, which these streams have had no capacity to fill.

## Changes

| Sums of seeds 1 to 4, where the floors require 151 | Suspended | After 10 s | Kept |
|---|---|---|---|
| Before | 842 | 639 | |
| A join without a floor buffers at most 4.5 s, or 0.5 s more than it has | 780 | 536 | Yes |
| Instead, join the smallest schedule if even that holds over 8 s, and not the largest | 804 | 665 | No |
| Both | 758 | 576 | No |
| Both, in a single batch | 781 | 578 | No |
| Both, and resume at the floor rate | 758 | 570 | No |
| Both, and resume without a floor | 758 | 543 | No |
| Both, and keep the limit for up to 160 s | 738 | 554 | No |
| That with 0.2 s instead of 0.5 s, and resume without a floor | 739 | 499 | No |

The limit lasts until the join ends, which is later for the largest schedule. So it alone gives most of the gain. The rest would
have needed three more mechanisms for 0.5% of the streams. We had also blamed the batches for the initial count, wrongly: it is
set by the frames before the switches.

| Sums; before, and with the limit | Suspended | After 10 s | After 30 s | The floors require |
|---|---|---|---|---|
| 8 seeds, `profile` | 1,655, 1,520 | 1,240, 1,063 | 772, 553 | 151 |
| 8 seeds, `peak` | 463, 368 | 232, 175 | 43, 18 | 0 |

No stream stalled, and the planning time is unchanged. **The count still exceeds what the floors require.**
