# Origins' disks as a resource

## Problem

With disks 30% below the demand, 0.3.0 admitted 103 viewers and stalled 90, and `status` blamed links. Reads reached the disk in arrival order, each started an untimed
readahead of 2 MiB, and any read that had waited 1 s was refused, so an overload moved streams back and forth between slow origins.

## Options

| Option | Verdict |
|---|---|
| A configured rate | It does not follow a RAID rebuild, and ignores the page cache |
| Bytes divided by busy time, as `iostat` | Exact for one device. For an array it is the rate of one read at a time, so it would limit an idle array of eight to an eighth. It now only starts a test |
| The links' `CapacityEstimator`, with reads as padding | It would pad every disk in every second cycle, and its 20 ms slots are as short as one load. Not built |
| The rate of a full queue, which probes fill on demand | Chosen |
| A ledger resource of its own | It would have the claims of the egress, and cost each plan a further check. The ledger takes the lesser capacity under that one's name |

## What failed

| First version | Effect | Now |
|---|---|---|
| The queue's depth followed the latency of a lone read | Loads grow with the rate, so the latency was out of date: an array of eight measured 544 of at least 1,000 Mb/s | It follows the number of devices, which is the rate divided by that of a lone read |
| A late wakeup renewed `measured`, so that a starved host would not seem to have a slow disk | A disk that dropped during a pause of its origin was overbooked (seed 1760 of that build) | Only a stop shorter than the proof's lifetime renews it |
| Every origin listed a disk | A program that looks up a rate for each resource of `GET /v1/resources` failed | Only an origin that has timed a read does |

`POSIX_FADV_WILLNEED` is truncated to the device's readahead size, so a load requests its pages in parts of 128 KiB.

## Measurements

`scenarios/slow_disks.toml` on `regional`: disks 30% below the demand, of which one then slows by 40%. `bench` ran with TLS at `byte_scale` 0.25, on three cores with no steal.

| | Admitted; refused | Stalls; violations | Drop detected; cleared | Error of the limit |
|---|---|---|---|---|
| `plan`, without the drop | 59; 135 | | | |
| `simulate` | 57; 137 | 0; 0 | 0.41; 0.47 s | 0.0% |
| `bench` | 57; 136 | 0; 0 | 0.49; 0.55 s | 0.04% |

The viewers play 56% of the disks, because a third is the spare for one of the three origins. With all three disks slowing at once, 20 of 20 seeds passed.
With `--max-steal 0.6`, 2 of 6 seeds detected the drop late, after 1.02 and 1.47 s, since samples with a late wakeup do not count.

On [real files](../docs/disks.md#real-files) that are not cached, an origin serves 12 to 15 Gb/s, which is what `O_DIRECT` reads from that disk, for 0.25 more CPU seconds a GB. 0.3.0 was not run beside it.

## Remaining steps

1. Rotating disks and arrays ran only as models in `disk_scheduler_test.cc`.
2. Excerpts for CMAF, subtitles and the writes of an ingest or a repair bypass the queue.
3. `plan` knows no page cache, so `origin_disk` should be the rate that the origin serves.
