# Precomputation speed

**Problem.** A 216,000-frame rendition must take 10 ms on one core, and 60,000 titles with 4
renditions 2 minutes on 32 cores. The first version took 24-36 ms.

All times are from a 32-vCPU EPYC machine shared with other work (load average 60-120), at
`byte_scale` 1. One binary varied by up to a factor of two between batches.

## Roofline

The input is 2.6 MB: 0.2 ms at 16 GB/s. Eleven schedules of 216,000 frames with two bounds are 4.8
million constraints, which leaves 2 ns for each. The funnel algorithm takes an unpredictable branch
for about every constraint, at roughly 5 ns a miss, so a per-frame funnel cannot fit. That one was
estimated and never built.

Constraints on a 100 ms grid are a third as many: 1.6 million. The grid costs 100 ms of buffer, so
that the clock tolerance also holds between grid points. A branch-free scan costs about 0.2 ns a
constraint with two lanes. At ten scans each, that estimates 3 ms.

## Trials

`precompute_benchmark`, CPU time in ms, three alternating runs:

| Version | Generated title | Range over seven real traces |
|---|---|---|
| Funnel on the grid | 25.6, 24.1, 26.2 | 24.2-35.8 |
| Recursive subdivision, without the 128 KiB schedule | 4.7, 6.1, 6.3 | 5.3-9.1 |
| The same with `-ftree-vectorize` | 4.3, 5.2, 5.7 | 5.2-7.8 |

- **Subdivision** is the gain. The worst violation of a bound by a chord of the taut string is a
  point of that string, so a maximum scan replaces the funnel's stacks. The missing 128 KiB schedule
  does not matter here, since none of these 2 Mb/s renditions fits 128 KiB.
- **The flag** gains about 10% on the generated title. In the first run it was slower on six traces.
- An earlier batch without the flag and without CPU priority, at load average 100, had traces at
  8.5-14.2 ms.

Subdivision alone failed on periodic input, where each period violates the chord equally: a two-hour
title of identical GOPs took 146 ms, and a 48-hour one did not finish in 100 s. It now falls back to
the funnel after 64 scans for each sample, which gives 20 ms and 0.6 s. The joins need the funnel
anyway. A title whose rate rises steadily has a point at almost every grid time, and takes 40 ms.

No separate pass computes the stored curve, because a taut string's peak rate is the curve's value.

## Whole catalog

`catalog_benchmark DIRECTORY 60000 1`, one run before the flag: 63 s with 27 cores' worth of CPU,
and 4.32 GB. That meets the target, so wider vectors with run-time dispatch were not tried.
