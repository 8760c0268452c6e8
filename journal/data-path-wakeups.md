# Wakeups, writes and reads for each viewer

**Problem.** Four targets concern the CPU time of relays and origins. One is met on loopback, and three are missed.

| Target | Result |
|---|---|
| 3,300 viewers at 5 Mb/s in 3 cores, without a stall | 2.27, 2.01 and 2.21 cores on loopback, where viewers check bytes and their total rate but no deadlines; 2.09 before, in one run. In the testbed, a slice of `hd_relay_cpu` with 700 viewers had no violation and took 0.65 cores, **or 3.1 for 3,300** |
| 2.2 and 2 times nginx's viewers for each core of a relay and an origin | **1.12 and 1.01**; 1.03 and 0.87 before |
| 100,000 viewers of `evening_peak` on 32 cores | **Not run.** The workers of a slice take 4 to 10% less; [the sum](#the-evening-peak) still exceeds the machine |
| Segments at 1.15 times the CPU time of `stream.ts` | **1.4 to 1.8 for MPEG-TS, and 2.4 to 3.1 for CMAF** |

All figures are from 6 cores of a virtual machine with 32 Intel Xeon cores (VAES, Linux 7.3), without steal, while compilers kept every core busy. Equal runs differ by 20%,
so the variants of a comparison ran at the same time, and counts of events are firmer than times. "Before" is `8e4c9c36`'s data path.

## Roofline

CPU seconds for each GB. A throwaway program timed the first column; the others are from profiles of `benchmarks/compare_nginx` before the changes.

| Part | Alone: without pauses; after a sleep of 1.5 ms | Relay's worker | Origin's worker |
|---|---|---|---|
| `pread` or `recv`, the copy | 0.10; 0.15 | 0.10 | 0.21 |
| Checksums | | | 0.05 |
| Decryption into the pool | 0.12; 0.19 | 0.21 | |
| Encryption from the pool | 0.13; 0.17 | 0.19 | |
| Encryption from the CPU's cache | 0.07; 0.11 | | 0.16 |
| Zeroing and filling the socket's pages | | 0.10 | 0.12 |
| Sum of the work for each byte | | 0.60 | 0.54 |
| The rest: TCP, wakeups, cache misses, and the other threads | | 0.82 | 0.29 |
| nginx, divided by the target | | 0.66 | 0.35 |

nginx costs 1.45 and 0.71 here, against 2.28 and 1.08 on [the EPYC machine](tls-data-path.md), while Wavelength cost about the same on both. So the work for each byte alone exceeds
the origin's target, and leaves the relay 0.06 for TCP and all else. Only sends without a copy would change that, and those [need a physical network](tls-data-path.md#splicing-ciphertext).

## What each change gains

Tracepoints counted system calls and sleeps. They showed three things that no profile had.

**An origin wrote each reply in 13 parts.** Its limit of unsent bytes, 250 µs of the link, applied within a reply, although nothing can overtake a reply that has begun. Its pacing then
woke the relay for each packet. The limit now applies before the next reply is chosen, and the relay raises `SO_RCVLOWAT` to the rest of a reply. Both changes had shown
[no gain](tls-data-path.md#small-changes) before origins paced their connections.

| 1,000 viewers, 2 Gb/s | Origin: `sendmsg`, wakeups a second | Relay: wakeups a second | Origin; relay, s/GB |
|---|---|---|---|
| Before | 8,026; 2,391 | 2,062 | 0.83; 1.42 |
| Both changes | 539; 944 | 961 | 0.74; 1.26 |
| The origin checks its socket only if a read waits, and the next change (kept) | | | 0.72; 1.26 |

A real 90% drop of an origin's link on `regional` then had no violation and was cleared in 0.75 s, in one run.

**A busy link doubled its writes.** A write that waits for the link gets an extra step, for its keepalive. The step also ran if the write had left by then. On a link that
is 97% full, 64 streams of the core's test made 1,104 writes in 9.6 s, and now make 637.

**Read-ahead did nothing on lightly used paths.** A read was limited to 125 ms of what its path *carried*, which is one step of a stream if 40 origins share a relay's 300 viewers.
The rate of the path's last reply now counts too, unless the path is congested. With 2,182 steady viewers, 8 relays and 20 origins at `byte_scale` 1/16, reads for each viewer-second
fell from 0.92 to 0.67, the origins' workers from 0.15 to 0.12 cores, and the relays' from 0.25 to 0.24. A quarter of the reads now have the protocol's largest size.
The simulated drop matrix, with two seeds, missed 10 figures before and 8 after, of the same kinds. The test of [a slow path](slow-origins.md) had instant replies, and now has slow ones.

| Smaller change | Gain |
|---|---|
| A step prefetches its stream and its cipher's key, and viewers are in a flat table | Relay workers 0.35 to 0.33 cores in a slice, together with the first two changes |
| A write can have 1 MiB, so a step of 5 Mb/s is one write instead of two | Not timed. At `byte_scale` 1 the socket's limit still divides it |
| A response's header and last chunk share the body's packets | Up to two `sendmsg` for each segment, and one for each play; within the noise |
| A wakeup visits only the origins with requests | Not timed |

| Not kept | Measurement |
|---|---|
| Huge pages for the heap and the code | Relay workers 0.38 to 0.36 cores, and nothing elsewhere, for megabytes in each process |
| A prefetch 4 KiB ahead of the cipher | 0.13 to 0.10 s/GB alone, which is 2% of a relay |
| Decryption through non-temporal stores | 0.13 to 0.11 alone. It would evict bytes that an unbuffered stream writes next |
| Receiving ahead of a reply's header | Not built. It would save two of 3.3 `recv` for each small read, an estimated 2% |

**Wrong guess.** We expected the cipher and the copies to dominate at 2 Gb/s. They are 42% of a relay; a step's first access to each object takes up to 1 µs.

## The evening peak

A slice with 8 relays, 20 origins, 2,600 viewers and 50 plays a second, in cores, three rounds:

| | Before | After |
|---|---|---|
| Relays' workers | 0.31, 0.27, 0.32 | 0.28, 0.26, 0.30 |
| Origins' workers | 0.16, 0.14, 0.16 | 0.15, 0.13, 0.15 |

So a viewer costs 108 µs a second in its relay, 56 in its origin and 38 in the load generator: 20 cores for 100,000. A play costs 1.2 ms in a relay's HTTP threads and as much in the
load generator: 5 cores for 2,000 a second. The measurement of 340 nodes took another 8.6 cores at `81150422`, and the control plane needs its own, whereas admission stops at 80% of the machine.

No function has over 7% of a worker. Its own code has 26%, the cipher 10%, and the kernel 52%, of which about half is the testbed's shapers and the viewer's TCP. About half of a play is
OpenSSL 3.0's handshake, of which the elliptic curves need only 0.1 ms. A steady stream makes about 1.05 writes a second, which is the least that the failover bound allows.

## Segments

`benchmarks/segment_cpu --seconds 6 --round-count 2`, in CPU seconds for each GB:

| | `stream.ts` | MPEG-TS segments | CMAF |
|---|---|---|---|
| Before | 1.24, 1.64 | 1.83, 2.26 | 3.49, 3.69 |
| After | 1.05, 1.52 | 1.88, 2.09 | 3.25, 3.63 |

A segment of 300 kB costs 390 µs as a part of `stream.ts`, so the target leaves 60 µs. MPEG-TS adds 210 µs in two requests, and CMAF 650 µs in four requests and the repackaging. A request
thus costs about 100 µs, spread over its wakeups, TCP and TLS, and even two at a third of that would miss the target at this rate. It needs URLs that name the serving relay, which would give up
[the failover](../docs/hls.md#requests), or longer segments. A worker that parsed the next request itself would save two wakeups of each segment; that was not built.

## Repeated audio

A relay answered each request for a stored audio segment from memory, at any rate and outside the reservation. A token bucket in the relay would have been a second limiter beside the
leader's. Instead each track of a segment is served once, which the stream's schedule covers, and a repetition takes the leader's path and its limit.
