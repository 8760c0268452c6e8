# The soaks for 0.3.0

`benchmarks/soak --network regional`, seed 1, on 8 cores of a busy machine. No run had a violation, a crash or a remaining reservation, but **each exited with 1**.

| Commit | Minutes | Steal | Admitted; failovers | Failed checks |
|---|---|---|---|---|
| `a35f4fe` | 30 | 2.3% | 2,398; 5,216, of at most 1.91 s | Controller 1's descriptors, heap and memory. Six [cache fills taken for streams](bugs/soak-counts-fills-as-streams.md) |
| `ddaae1a` | 9 | 0.4% of the machine | 1,637; at most 1.55 s | Growth of controller 1, etcd 1 and relay 3's descriptors. One parked stream |
| `ddaae1a`, only controller faults | 2 | Not recorded | 1,097; none | Growth of both controllers and etcd 2. Six parked streams |

The two short runs end before the processes reach their usual sizes, so they say nothing about growth.

## The last run

`58b67ed` ran for 30 minutes on 8 cores of its own, with only [the net checks](bugs/soak-fails-correct-runs.md): 2,301 admissions, 5,122 failovers of at most 1.89 s, and no violation, crash or remaining reservation.
Every controller, relay, origin and etcd passed; controller 0 had 856, 876 and 844 descriptors, and 79, 90 and 93 MiB. **It exited with 1** for the memory of the three `store` processes.
That of store 0 stepped from about 12 to 100 MiB when a full disk made its etcd exit, and then stayed level. The supervisor then loads etcd's log and database, and [the allocator kept that memory](bugs/store-keeps-freed-memory.md).
The other two had medians of 11 to 20 MiB, and fail because store 0 is their baseline.
The raw checks have since been restored. These samples also fail them, for store 0's memory and for controller 1, which restarts: 366 and 766 descriptors in the middle and last thirds. No soak has run since.

## Growth

| Medians of the 30-minute run | First third | Middle | Last |
|---|---|---|---|
| Controller 0: descriptors; heap and memory, MiB | 856; 50, 82 | 950; 52, 92 | 1,018; 52, 101 |
| Controller 1 | 651; 31, 53 | 334; 23, 42 | 778; 35, 58 |
| Memory of etcd 0, 1 and 2, MiB | 57, 55, 59 | 63, 47, 61 | 66, 52, 57 |

- Controller 1 is the one that restarts. It then has about 100 descriptors, and viewers' connections return over minutes, so its middle third is low. The check [does not allow for that](bugs/soak-fails-correct-runs.md).
- Controller 0 passed, but [leaked connections](bugs/half-open-viewer-connections.md). Its memory rose by 9 MiB in each third with a level heap; see [below](#resident-memory-of-the-controller).
- Every etcd passed. The one that never restarts had 56 to 70 MiB in most samples from minute 5 on, with peaks of 81, and 65 at the end. Thirty minutes cannot exclude a slow leak.

## Parked streams

A vanished viewer's stream [stays parked for 2 minutes](bugs/set-top-outage-loses-stream.md), without a reservation. The soak required no stream 80 s after the last arrival, so it failed if
a viewer vanished in about the last minute. The history checker counts such a stream as released. [The soak does not](bugs/soak-fails-correct-runs.md).

## Resident memory of the controller

A 21-minute run logged tcmalloc's statistics for controller 0 every 10 s. It had only 3 cores of a machine with a load average of about 200, where it [lacked CPU time](bugs/cpu-shortage.md): the load generator was up to 5.4 s late.
It had 1,695 violations, among them stalls, late failovers and lost streams, which were not traced. It had no crash and no remaining reservation.

| MiB, at minute | 0 | 2 | 5 | 10 | 15 | 20 |
|---|---|---|---|---|---|---|
| Allocated | 44 | 44 | 46 | 40 | 43 | 43 |
| The allocator's free lists and metadata | 14 | 18 | 37 | 34 | 31 | 29 |
| Other resident anonymous memory | 4 | 5 | 13 | 16 | 15 | 17 |
| Total | 62 | 66 | 96 | 90 | 89 | 88 |

We found no leak, and changed nothing. Mapped files are not in this figure. The free lists are partly used spans, and the caches and free pages that are limited to a quarter of the allocated size each. The other memory rose with the heap's
peak size, and matches the pages that `HugePageMapping` populates ahead: a quarter of its used size, and at most 256 MiB. That peak was 100 MiB from minute 8 on. The 30-minute run also leaked connections, and was not repeated.
