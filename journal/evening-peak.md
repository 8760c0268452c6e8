# The evening peak on one machine

**Problem.** `evening_peak.toml` should carry 200,000 viewers at `byte_scale` 1/16 on 32 cores. A first
ramp used 21 cores in relays, origins and viewers at about 50,000. The cost of a viewer was halved, and
the target is still missed. Each figure below is from one run on a 32-core EPYC virtual machine, with
2,000 titles unless stated.

## Roofline

200,000 viewers receive 2.8 GB/s, which is copied four times: 11 GB/s, or about one core of `memcpy`.
So messages set the limit. Decision latency rises steeply above about 22 busy cores. With 4 for the
control plane, that leaves 90 µs for each viewer-second. A prototype on loopback needed 45 µs at one
write a second and 60 µs at two, without shapers, probes or starts. The system needed 435 µs.

## Changes

The slice has 30 relays, 40 origins, 19,000 viewers and 200 plays a second. The machine was busy with
other work, so the counts are firmer than the cores. Rows are cumulative. The changes within a row
were not measured separately.

| Change | Writes; reads for each stream-second | Relay packets sent a second | Relay, origin, viewer cores | µs for each viewer-second |
|---|---|---|---|---|
| None | 2.32; 2.29 | 115,000 | 4.71, 2.29, 1.21 | 435 |
| Extend reads by half of the guard time; poll viewers' sockets every 4 ms; run viewers in the router's namespace | 2.27; 0.72 | 103,000 | 3.09, 1.16, 0.76 | 265 |
| Write every 960 ms, and within a third of the guard time instead of a quarter; `initcwnd 32` | 1.37; 0.77 | 58,000 | 2.26, 1.02, 0.53 | 205 |

We had assumed that reads were already merged. They were not: the planner keeps only a 0.5 s lead, so
every write had its own round trip to the origin. A longer reserved lead was not built, because it
takes 22 s to reach 2 s and is charged to the relay's buffer at the startup rate. Reading ahead stays
within the reserved buffer, and stops once an origin has owed a reply for 100 ms.

The remaining profile is flat. No function has over 6% of a relay worker's time, and single hash table
lookups are among the largest, which suggests cache and TLB misses.

Larger writes exposed a bug. After a partial write, the next write stopped at the end of the HTTP
chunk, which the core mistook for a full socket. A run at `byte_scale` 1 had 72 stalls, and a second
run showed that they recur at the same frames. The simulation could not reproduce them, because it has
no HTTP framing.

## Results at `byte_scale` 1/16

| Relays, origins | Faults | Fewest playing | Peak busy cores (most stolen by the host) | Violations | Decision p99, p99.9 ms outside a takeover | Startup p99 ms |
|---|---|---|---|---|---|---|
| 75, 13 | 4 | 47,418 | 15.7 (0.1) | 0 | 29, 202 | 823 |
| 112, 20: `reduced_peak.toml` | 4 | 75,167 | 23.3 (0.1) | 0 | 43, 286 | 837 |
| 120, 26, with the same requests and a later build | 4 | 75,075 | 27.5 (3.3) | 3,563 | 1,910, 3,148 | 6,437 |
| 300, 40: the first 100 s of `evening_peak.toml` | 0 | 87,726 at 55 s | 27.7 (1.0) | 78 | 631, 952 | 2,563 |
| The first 40 s of it | 0 | 42,507 | 28.6 (6.5) | 14,765 | 5,013, 7,374 | 8,960 |

In the first two rows, decision p99 was 12 to 24 ms until the origin links were full. The full
topology uses 13.6 cores in its first 10 s, so starts and the nodes' fixed costs matter as much as
steady streams. By extrapolation, 200,000 viewers need 45 to 50 busy cores.

With this churn a 10 Gb/s origin was full at about 3,800 viewers, so 40 origins would probably not
admit 200,000 on any machine.

## Results at `byte_scale` 1

No run passed. About 21,000 viewers used 24.5 cores, and had the 72 stalls above. Every run aimed at
25,000 (`full_bit_rate.toml`) saturated the machine and had tens of thousands of stalls. In a profile,
the kernel's zeroing of socket pages took 17% of the relay workers' time and 31% of the origin workers',
and timer interrupts, in which the shapers release packets, took 22% of both.

| Tried | Result |
|---|---|
| A 100 s ramp with a fifth of the churn | Saturated at 70 s; 31,189 violations |
| `unsafe_local_zero_copy` | Saturated as well, and 73 frames were corrupt because viewers read late. Removed |
| Pinning each data node to two CPUs, at `byte_scale` 1/16 | Worse, but the host stole up to 9 cores, so it is inconclusive |

## Overload

One run had 108,864 relay failovers for 33,720 admissions. cpu-admission.md has the cause and the fix.

## Second attempt

The full topology at 1/16, from 10 to 15 s of the ramp; one run each on a busy machine, without etcd's
CPU time.

| Change | Cores | Origin workers: cores, wakeups a second | A relay worker's mean wait for a CPU |
|---|---|---|---|
| None | 12.1 | 1.6, 8,000 | 0.7 ms |
| Huge pages for the heaps of relays, origins and viewers | 12.1 | 1.5, 9,000 | 0.6 ms |
| Workers wake for sockets at most every 5 ms | 11.9 | 1.3, 5,000 | 0.4 ms |
| Each relay ticks at its own offset | 13.1 | 2.2, 26,000 | 0.1 ms |
| The last two together | 12.2 | 1.6, 10,000 | 0.1 ms |

Relays on one machine share a clock, so all 300 ticked at once, and every other thread waited behind
them. They now use six offsets, a compromise that was not timed by itself. The rest was not kept.

At 70,000 viewers a relay makes 1.35 writes and 0.7 reads for each viewer-second, and sends 3 packets.
One more viewer costs about 150 µs a second: 97 in the relay's worker, 25 in the origin, 18 in the
viewer and 8 in capacity measurement. Starts at 2,000 a second and fixed costs take about 9 cores. The
kernel has 72% of a relay worker's time, and no function over 6%. So 200,000 viewers still need about
40 cores, and only fewer writes, which the failover bound forbids, would change that much.

At `byte_scale` 1, TCP's restart after each idle period split a write into small packets. With 9,500
viewers, from 11 to 17 s:

| Testbed setting | Relay workers' cores | All cores, without etcd |
|---|---|---|
| `initcwnd 32` | 5.0; 5.1 | 9.8; 9.9 |
| `initcwnd 96` (kept for fast links) | 4.2 | 8.8 |
| + 1 MiB receive buffers for viewers (not kept: they would hide a slow reader) | 4.0 | 8.4 |

| Scenario, with its faults and `max_cpu_load` 0.8 | Fewest playing | Violations | Decision p99, p99.9 ms outside a takeover | Startup p99 ms |
|---|---|---|---|---|
| `evening_peak.toml`, 60,000 titles | 87,580 | 0 | 34, 64 | 1,121 |
| `full_bit_rate.toml` | 22,178 | 0 | 18, 28 | 833 |

Other work used about 3 cores during both.

With `max_cpu_load` 0.9, `full_bit_rate.toml` had no violation, and held about 25,350 admitted streams
from 30 s until the origin kill. The remaining links then limited it to 23,486. On a second machine, with
10 origins, that limit gave 23,398, 20,016 and 19,065 viewers with 0, 3,888 and 1,779 violations. The
host withheld 9, 185 and 174 CPU seconds around those runs. So the scenario keeps the default; we did
not test whether that margin absorbs such a host.

## The checker

A profile put much of its time in iterating a `std::map` of failure loads, which is now a flat map. It
checked 270,000 stream records in 3.5 s on a quiet machine. The earlier 20 s for 135,000 was on a busy
one, so the two are not comparable.

## Before release 0.2.0

The first 85 s of `evening_peak.toml`, with 2,000 titles and no faults, played only 33,985 viewers at `a10a8d1`. It had no violation, and
refused 117,379 plays with `no_cpu_time`. This is one run, during which the host withheld 284 CPU seconds. Relays took 10.6 cores,
origins 7.5, viewers 2.4, controllers 1.8 and stores 1.6. The fall from 83,000 in release 0.1.1 was not traced, and that release was not
run on the same machine. By the profile below, the origins' workers explain about 2 of their cores, so probes are the first suspect.

A slice of 30 relays and 12 origins at `0710701`, with 13,839 viewers and 200 plays a second on 12 cores of a busy machine:

| Threads | Cores |
|---|---|
| Relay workers | 2.1, of which 31% in user space |
| etcd | 1.3 |
| Origin workers | 0.9 |
| Viewers; HTTP and probe servers; capacity measurement | 0.8 each |

The largest items of our own code are a relay's hash table lookups, at 2% of the busy time together. No change was made for this scenario.
