# The core thread waits for memory

## Problem

One shard admitted 8,100 plays a second of a target of 20,000 (control-plane-speed.md has the
roofline). In a profile of its core thread, series operations took 35% and `operator new` 9%. The rest
was a hundred short functions at 0.3 to 2% each, most of which are the first to touch some object. A
session streams 130 KB of ledger through a 1 MB cache, so little stays there between two steps of a
call.

## Method

The 32-core virtual machine was shared, at a load average of 60 to 260. One `planner_benchmark` binary
varied from 49 to 69 us, and alternating two did not separate them. Running all variants at once,
pinned to one core, did: their CPU times then keep their ratios to about 1%.

`perf report --comm core --sort symbol` merges the samples of all threads, and first made `epoll_ctl`
look like 5% of the core thread. Sort by `comm,symbol`.

## Trials

`AdmitAndRelease/10`, in us. The first row is two unpinned pairs; the others are three pinned runs.

| Change | Before | After | Kept |
|---|---|---|---|
| Huge pages for the heap | 65.7; 52.4 | 51.4; 47.4 | Yes |
| Addition and block maxima in one pass, eight blocks to a reduction | 56.2; 61.4; 66.4 | 53.8; 59.2; 63.5 | Yes |
| Non-temporal prefetches of the slots | 53.8; 59.2; 63.5 | 53.8; 59.3; 63.3 | No |
| Prefetching a path's five backup series before they are needed | 53.8; 59.2; 63.5 | 53.3; 59.1; 62.9 | No |

`bench-control` with one overloaded shard, emulated nodes, 3,000 titles and `byte_scale` 1/16, in
alternating runs of 8 s. Admitted plays a second, with the cores that the core thread got:

| Version | First run | Second run |
|---|---|---|
| Before | 5,800 (0.80) | 7,500 (0.80) |
| + huge pages | 8,500 (0.76) | 9,600 (0.86) |
| + the single pass, log batches in an arena, and one buffer for a turn's commands | 9,000 (0.74) | 11,400 (0.94) |

The arena and the buffer were not timed by themselves. Both keep other threads from freeing the core
thread's small objects, and the allocator's part of the profile fell from 11% to 7%.

The first touch of a huge page took a median of 7.7 ms, against 1.2 ms for 512 small pages, and was 4%
of the core thread while a shard grew. A thread now populates pages ahead of the heap, for 0.06 cores.
With that, four growing shards had a p99 of 1.3 and 1.1 s with huge pages, and 2.1 and 2.2 s without.

## A wrong guess: thread priority

With four shards, the busiest core thread got 0.57 cores while plays were shed. Giving it and the
output thread a nice value of -10 raised the median decision from 0.2 s to between 1.9 and 3.4 s in five
runs, and nodes missed their acknowledgement timeout. Presumably the machine was short of cores, and
the threads that carry acknowledgements now ran last. It was removed.

## What remains

The target is still missed by almost half. The series operations could run on a second thread, with
scalar bounds answering the checks on links that have room. That would gain at most a third, and
nothing on full links, so it was not built.
