# Catalog size and keyframe spacing

**Problem.** 240,000 renditions in 8 GB leave 33 KB for each. An average title has 2,200 keyframes
at 2 s spacing, and most of the real traces have one every 0.48 s. At 16 bytes a record, the 2 s
table alone would exceed the budget.

## Encoding

Joins search and index these arrays in a mapped file, which rules out variable-length deltas. Each
array is a linear trend plus fixed-width residuals, so regular keyframe times take no bits.

Mean size of 14 titles copied from real traces (2 Mb/s, 4 renditions, `byte_scale` 1):

| Step | KiB a title |
|---|---|
| Packed columns, 0.9 s spacing, schedules from 128 KiB | 170 |
| With the tree of deviations ([joins.md](joins.md)), without the 128 KiB schedule | 181 |
| Frame indices and times stored once for all renditions | 140 |

The two changes of the second row were not measured apart. The times were expected to be free, but
a copied trace has an irregular GOP where it repeats, and that widens the whole column.

## What the spacing costs

`join_benchmark 1 SPACING` on the same titles. Rates are the prefix's peak over the rendition's mean,
as mean / p99, for 4 MiB clients:

| Minimum spacing | KiB a title | Seek rate | Switch rate | Refused of 480 switches at 512 KiB |
|---|---|---|---|---|
| None | 255 | 1.50 / 3.28 | 1.18 / 2.83 | 1 |
| 0.9 s | 140 | 1.50 / 3.22 | 1.21 / 3.08 | 1 |
| 1.9 s | 89 | 1.51 / 3.16 | 1.27 / 4.04 | 2 |
| 3.8 s | 63 | 1.52 / 3.45 | 1.33 / 4.10 | 10 |

Seeks barely depend on it. Switches do, and they also wait half a spacing for their keyframe, during
a capacity drop that must clear in 2 s. So the spacing is 0.9 s.

60,000 generated titles take 4.32 GB. 4,000 copies of the real traces take 0.573 GB, or 0.517 GB at
`byte_scale` 1/16. For 60,000 that extrapolates to 8.6 GB, which misses the target, and 7.8 GB.

## Checksums

Opening the 60,000 titles and filling the registry took 0.26 s with the files in the page cache.
Verifying every ladder took another 1.3 s, and would read all 4 GB from a cold disk. So each is
verified at its first lookup, for 22 us.
