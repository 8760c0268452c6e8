# Soak

Fault tests last under a minute, so they cannot show a leak. `benchmarks/soak` applies a random single
fault every 20 s, repaired after 5 s, to a saturated cluster: 5 relays, 4 origins, about 800 streams,
40 plays a second, `byte_scale` 1/16, about 1 core. Node 0 of each role is never restarted, since a
restart would hide its leaks. The 32-core machine was shared, at a load average of 65 to 200.

**The first 30-minute run (seed 1, 89 faults, 2,582 admissions, 5,443 failovers) did not pass.** No node
crashed, no frame was wrong, and nothing was overbooked or lost. It had 4 violations, and failed the
checks of growth and of remaining reservations.

## Growth

| Median of node 0 | Minutes 0-10 | 10-20 | 20-30 |
|---|---|---|---|
| Descriptors: controller, relay, origin, etcd | 94, 220, 56, 39 | 112, 228, 57, 40 | 83, 233, 55, 37 |
| Origin memory, MiB | 6.3 | 6.4 | 6.4 |
| Relay memory | 12.1 | 14.7 | 37.5 |
| Controller memory | 22.0 | 49.5 | 57.1 |
| etcd memory | 151 | 152 | 194 |
| etcd database | 5.6 | 11.7 | 13.1 |
| Store disk | 128 | 134 | 135 |
| Audit archive, which grows until its retention | 3.4 | 12.0 | 27.5 |

- **Relay.** One step, inside the fixed 67 MiB pool. The other relays stopped at 37 to 39 MiB too.
- **Controller.** It looked like a leak of 1.6 MiB a minute. Two steps of 12 to 15 MiB came when its
  peer restarted with an empty disk and fetched the archive. A 15-minute run with the same faults,
  `TCMALLOC_AGGRESSIVE_DECOMMIT=true` and a 1 MiB thread cache had 16 MiB at minute 14 instead of
  49, so most of it is free memory that the allocator keeps. The remaining 0.4 MiB a minute is close
  to the 0.32 MiB a minute of the open audit segment's index, which is freed when the segment is sealed.
- **etcd.** One step near minute 20, then level. The cause was not found.

No leak was found, but 30 minutes did not show that the controller's memory levels off.

## Remaining reservations

In the 30-minute run, 55 viewers never left. The request generator ends a viewer's requests after the
longest title's duration, 1,800 s, so the first viewers missed the final stop. The benchmark now
extends that duration to the run's.

In the 15-minute run every viewer left, and every reservation, floor and spare of the links was 0.
Ten cache fills still held 133 MiB of relay buffer. An idle copy stays for 2 minutes, and longer while
its title counts as popular, but the run ends after 80 s. Their eviction was not observed.

## Violations

Both kinds occurred in both runs.

**Stalls that ended 3.06 to 3.17 s after a relay was isolated from its viewers** (3 and 2 stalls). The
load average was the first suspect, but the same fault caused them in both runs. The audit record shows:

| After the fault | Event |
|---|---|
| 0.6 s | The relay lowers its egress limit from 23 to 10 Mb/s, as in a capacity drop |
| 1.1 s | The clients time out. The controller attributes the silence to congestion, and returns them to the same relay |
| 2.4 s | They time out again, and move to their backups |
| 3.1 s | Playback resumes, after a startup delay |

The three streams had started or sought under 3 s before the fault, and so had little video buffered.

**A queue timeout answered 0.39 s and 0.21 s after the stated wait.** Each deadline fell within 2 s
after a controller fault.

Since these runs, a client waits only 0.4 s for a relay to which it is sent back, and polls every 0.5 s
near its queue deadline.

## A wrong figure

The 15-minute run reported a p99.9 seek time of 498 s. A viewer that sought before its play was
refused counted as waiting until the end of the run. Such a seek is now ignored.

## Later runs

Each took 30 minutes, with three or four at a time on an 8-core virtual machine. In all seven, every
reservation was 0 at the end. That needed two fixes: a title stayed popular for ten minutes after its
last request, and a fill's completion counted as a use. The run now also outlasts the eviction delay.

| Code | Seed | Violations | Failed growth checks |
|---|---|---|---|
| With those fixes, and smaller audit indexes and log pages | 1, 2, 3 | 0, 0, 0 | Controllers, relays, etcd's memory and database |
| + snapshots across takeovers, the checks below, and a new link estimator | 1 | 0 | None |
| | 2 | 63 | A restarted etcd's memory: 114, 98, 126 MiB |
| | 3 | 285 | None |
| + seek copies | 4 | 0 | etcd's memory: 137, 132, 149 MiB, against a limit of 147 |

- **The log grew without bound.** etcd's database had medians of 6, 10 and 23 MiB. Each leader counted
  toward its next snapshot from 0, so frequent takeovers prevented every snapshot. The count now comes
  from the replayed log, and the database stays at 4.2 to 4.9 MiB. etcd's samples still range from about
  100 to 165 MiB with no trend, which can exceed the check's 10%.
- **The controller does not leak.** Its allocated heap stays at 4.5 to 5.9 MiB. Its resident memory has
  medians of about 30, 44 and 52 MiB, and ends at 52 to 59. The allocator's statistics showed the
  difference in its thread, transfer and central caches. Bounding the audit index and the log pages
  did not stop that growth.
- **A relay's steps are cache fills**, which raise the high-water mark of its pool. The rest of its
  memory has medians of 8, 9 and 10 MiB, of which 2 are allocated.
- **The violations** followed a relay's loss of all its origins, which that estimator read as a
  capacity drop. With only that fault, the same code had 206 violations in 11 faults. After the
  estimator's fix there was one in 33: a failover of 3.26 s, whose cause was not traced.

## Independent runs

Seeds 7701 to 7703 of `d723511` had no violation, and ended with no reservation. The first failed the
descriptor check: a controller had medians of 71, 54 and 83, varied between 52 and 242, and ended at 55.
Controller 0's resident memory rose in all three (30-35, 42-44 and 50 MiB) while its heap stayed level.

## Leveling off

The checks are unchanged. Runs took 30 minutes, up to seven at a time on the shared 32-core machine.

### Controller memory

tcmalloc may keep 32 MiB in thread caches, and hardly releases free pages. The heap was also on huge pages,
whose released parts the kernel can fill again. Each second a thread now limits the thread caches and the
free pages to a quarter of the allocated size each, and the heap's first 32 MiB use small pages. The three
changes were not tried separately. jemalloc, which does this by itself, had hung under libfaketime.

Controller 0's medians with seed 7701 went from 32, 44 and 50 MiB to 16.4, 17.8 and 18.3.

A large heap is no slower. `bench-control` with one shard, emulated nodes, 3,000 titles, `byte_scale` 1/16
and 20,000 plays a second offered, in alternating runs of 10 s:

| | Admitted a second | p99, ms |
|---|---|---|
| Before | 18,600; 18,200; 19,700 | 103; 76; 57 |
| After | 18,800; 18,200; 19,900 | 71; 94; 50 |

### Controller descriptors

The plateaus of 200 descriptors lasted 20 s or 60 s. A failover opens a connection for each viewer's call.
A client's pool kept them for 20 s, and expired them only at its next call to the same server, so after a
takeover they stayed until the server's 60 s timeout. Now all but the newest connection expire after 2 s,
and each call expires those of every server.

That was not enough: a controller that became the leader never forwarded again, and kept its pool, partly
in `CLOSE-WAIT`. Forwarding now shares one client with the 100 ms leader poll. Medians are 61 to 72.

### etcd

Its live heap is level at about 26 MiB, and `GOGC=400` let the garbage reach four times that. The setting
dates from the JSON interface. `shard_log_benchmark` over gRPC, p50 / p99 in ms, alternating:

| | 4 KiB | 64 KiB | Medians of etcd 0's memory, MiB |
|---|---|---|---|
| `GOGC=400` | 1.9 / 5.6; 1.8 / 5.9; 1.8 / 5.2 | 3.0 / 9.4; 2.6 / 9.2; 2.7 / 7.9 | 129, 138, 149 |
| Default | 1.7 / 6.1; 1.6 / 5.4; 1.8 / 5.0 | 2.5 / 9.7; 2.5 / 9.0; 2.5 / 8.3 | 58, 66, 66 |

It was removed. `--snapshot-count=1000` instead of 5,000 gave 128, 142 and 148 MiB with it, and 53, 63 and
65 without (another seed), so that was not kept.

Two margins stay narrow, and neither is a leak. A restarted member takes about five minutes to go from 35
to 60 MiB, so restarts in the middle third lower its limit: one run had 66.2 MiB against 66.9. And etcd's
leader holds about 11 descriptors more than a follower, where the check allows 13.

### Results

No run had a violation, a crash or a remaining reservation.

| Code | Seeds | Growth checks |
|---|---|---|
| The heap and pool changes, with `--snapshot-count=1000` | 7701, 7702 | Pass |
| + the shared client, with etcd's default collection and 5,000 | 7701, 7703 | Pass |
| `f58741d` | 7702, 1 | Pass |
| | 2 | **etcd 1's memory fails**: 54.0, 49.2 and 57.8 MiB, against a limit of 56.1 |

That member was restarted six times in the middle third and never in the last. It ended below the size that
members reach without restarts. A later run failed in the same way on a restarted relay's descriptors: 213, 194
and 230, ending at 57 like every relay. We compared the last median with the higher of the two earlier
ones, but [reverted that](relaxed-tests.md#three-targets-restored), because a high first third can hide growth.
