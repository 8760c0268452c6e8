# Soak

Fault tests last under a minute, so they cannot show a leak. `benchmarks/soak` applies a random single
fault every 20 s, repaired after 5 s, to a saturated cluster: 5 relays, 4 origins, about 800 streams,
40 plays a second, `byte_scale` 1/16, about 1 core. Node 0 of each role is never restarted, since a
restart would hide its leaks. The 32-core machine was shared, at a load average of 65 to 200.

**The 30-minute run (seed 1, 89 faults, 2,582 admissions, 5,443 failovers) did not pass.** No node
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
near its queue deadline. The soak was not repeated with these changes.

## A wrong figure

The 15-minute run reported a p99.9 seek time of 498 s. A viewer that sought before its play was
refused counted as waiting until the end of the run. Such a seek is now ignored.
