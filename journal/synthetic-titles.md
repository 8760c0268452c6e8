# Synthetic titles: random access without an index

## Problem

A full-size run has 60,000 titles of 4 renditions, and each of 40 origins holds 4,500 titles. An
origin must answer a read at any byte offset in well under a millisecond. A per-frame index of one
two-hour rendition is 864 KB, and takes milliseconds to generate. The titles must also be as hard to
smooth as real ones, or every admission figure would be flattering.

## Options

| Option | Cost | Built |
|---|---|---|
| Per-frame index, on disk or cached | About 130 GB for the catalog, or 3 ms for a first read | No |
| Scene table, generated at the first read | An estimated 16 KB a title, so 3 GB over 40 origins, and a cache to manage | No |
| Multiplicative cascade | No memory; a lookup is about 12 hashed splits | Yes |

The cascade splits the title at a hashed GOP boundary, and divides its bytes in a hashed ratio; then
it does the same to each part. Totals are exact by construction, so a lookup can descend to an offset
without visiting anything else. Within a GOP the cumulative size has a closed form. A trace copy
uses the base trace's prefix sums in the same way.

## Calibration

The measure is the least constant rate over the mean rate, with a 2 s startup. Thirteen real titles
have a median of 1.98 (range 1.07-4.87) with 8 s of buffer, and 1.40 (1.01-3.67) with 32 s. Each row
is 300 generated one-hour titles. Contrast is in 1/1024; swing is the median ratio of a title's
largest GOP to its smallest.

| Contrast of a title | Scene frames | Damping of long intervals | 8 s | 32 s | Swing |
|---|---|---|---|---|---|
| **80-360** | 300 | none | 1.92 (1.09-5.57) | 1.51 (1.02-3.66) | 11.5 |
| 80-360 | 300 | 1/2 above 3,000 frames | 1.41 (1.04-2.97) | 1.18 (1.00-1.65) | 6.3 |
| 100-500 | 300 | 1/3 above 1,500 | 1.37 (1.02-3.36) | 1.16 (1.00-1.63) | 7.9 |
| 60-500 | 300 | 1/3 above 3,000 | 1.49 (1.01-3.80) | 1.17 (1.00-2.15) | 8.8 |
| 60-460 | 150 | 1/3 above 2,000 | 1.32 (1.01-2.87) | 1.14 (1.00-1.54) | 7.7 |
| 80-560 | 150 | 1/4 above 1,500 | 1.34 (1.01-3.26) | 1.12 (1.00-1.71) | 10.6 |
| 40-600 | 150 | 1/5 above 2,000 | 1.34 (1.00-3.94) | 1.11 (1.00-1.80) | 11.2 |

The guess behind the last six rows was that variation should be concentrated at the length of a
scene. It was wrong: with the same tenfold swing those titles are far too easy. What makes a film
hard to smooth is variation over minutes.

Not modelled: lower renditions are exact scaled copies of the top, and scenes start on GOP boundaries.

## Speed

`synthetic_title_benchmark`, CPU time on one core of a shared 32-core EPYC with a load near 40.
The first cursor descended from the root for every GOP: 12 splits for each 60 frames, where a
traversal needs one. It now keeps the unvisited intervals on a stack. Three alternating runs:

| | From the root | With a stack |
|---|---|---|
| Index of 216,000 generated frames | 4.9, 4.9, 3.8 ms | 3.0, 2.6, 3.1 ms |
| Open a title and gather 256 KiB at a random offset | 2.0, 1.9, 1.6 us | 1.8, 1.4, 1.8 us |

A trace copy takes 1.8-2.9 ms and 1.4 us. The payload is iovecs into a 128 KiB pattern, so gathering
costs an origin 0.007 s for each GB, a tenth of one cold copy at 16 GB/s. A client verifies cached
bytes at 30 GiB/s with `memcmp`.
