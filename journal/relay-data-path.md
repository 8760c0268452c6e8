# The relay's data path

**Problem.** The target was twice nginx's viewers per core for the relay and parity for the origin,
with no gain that exists only on loopback or as root. **Result: about 1.5 for the relay, a miss, and
1.1 for the origin.**

Figures are CPU seconds for each GB delivered, from `benchmarks/compare_nginx` (2 Mb/s viewers,
2.5 MiB buffered, 120 kB writes, `byte_scale` 1). Viewers per core = 4,000 / figure. "Quiet" is an
otherwise idle 32-core EPYC virtual machine with Linux 6.18; "shared" is a heavily loaded one.
Identical quiet runs differ by 10%, sometimes more.

## Roofline

A relay that buffers seconds of video in its own memory copies each byte at least once, into memory
that has left the cache. A throwaway program measured the parts on one core (2,000 loopback
connections, 120 KiB from a cold 512 MiB pool, four rounds, shared):

| Operation | s/GB |
|---|---|
| Cold `memcpy` | 0.120-0.141 |
| `send` | 0.447-0.451 |
| `io_uring` sends, 100 in a batch | 0.424-0.434 |
| `MSG_ZEROCOPY` (loopback copies anyway) | 0.619-0.682 |
| `sendfile` from a `memfd` | 0.359-0.418 |
| `vmsplice` and `splice` | 0.278-0.292 |
| `TCP_ZEROCOPY_RECEIVE` | Mapped 0 bytes, after `send` and after `sendfile` |

One copy plus the cheapest send is about 0.41. nginx costs 0.67-0.75, so this design's limit is a
ratio near 1.7. A ratio of 2 needs the buffer in kernel pages (pipes), which holds enough only with
raised privileges and loopback's large fragments; we did not build that.

## What was tried

Quiet, 4,000 viewers, three alternating rounds, each row one change from the second:

| Variant | Relay | Gain by itself |
|---|---|---|
| nginx | 0.707, 0.754, 0.680 | |
| Splicing, huge pages, wakeups coalesced for 3 ms | 0.462, 0.507, 0.479 | |
| Copying instead of splicing | 0.617, 0.551, 0.598 | Splicing: 20% |
| No huge pages | 0.491, 0.494, 0.528 | Huge pages: 3%, within the noise |
| No coalescing | 0.445, 0.473, 0.498 | None; removed |

- **Splicing.** In the copying relay, 27% of the time zeroed new socket pages and 12% filled them
  (shared). Kept.
- **Merged reads** (about 480 kB instead of 120 kB), 2,500 viewers: 0.507, 0.589, 0.625 against 0.544,
  0.651, 0.742, or 10%; the origin's cost fell from 0.221 to 0.166. Kept.
- **Coalesced wakeups** first seemed to gain 11% (0.467, 0.639, 0.643 against 0.532, 0.716, 0.726).
  Those runs had the default receive buffers, which over loopback stay near the size of one write.
  With 512 KiB for both systems, the gain vanished.
- **Blocks of 128 KiB** gained 3-7% (0.518, 0.685, 0.676 in the same runs). Rejected: a stream wastes
  one block on average, which exceeds the 100 MB allowance at 800 streams.
- **4 MiB of unsent bytes** on an origin's sockets: 0.491, 0.713, 0.718; no clear gain, and it defeats
  the deadline order.
- **`io_uring`** saves 5% of a copying send in the program above, which splicing exceeds. Not built.
- **`cachestat` instead of `mincore`** for the origin's page cache check: the origin went from 0.170,
  0.180, 0.177 (nginx: 0.158, 0.171, 0.153) to 0.142, 0.146 (nginx: 0.158, 0.161). The two batches
  also differ in viewer count, coalescing and the unsent limit. [It was wrong](tls-data-path.md#reads-from-the-disk), and is removed.

With 5,000 viewers the relay cost 0.471 and 0.457 against nginx's 0.669 and 0.726. A third run was
void (0.745): it was still catching up after the first touch of 15 GB, which is slow on this virtual
machine. The benchmark now waits for a steady window.

**Wrong guesses.** The first run, on the shared machine, showed a ratio of 1.92 for the copying relay;
on the quiet one that relay has 1.2. We also expected the copies to dominate. In the final profile
the receive copy is 27%, loopback packet processing (including the viewer's TCP) 25%, and our own code
12%; the rest is spread over the kernel's socket code.

A later run on a second machine, with 5,000 viewers, measured both send paths: nginx 0.660, 0.666,
0.684; copying 0.572, 0.540, 0.595; splicing 0.540, 0.465, 0.440. The ratios are 1.16 and 1.43. With
1,500 viewers on the shared machine nginx cost 1.03 and 1.16, which gives 2.38; we do not count that.
Three later attempts on the first machine were void: nginx delivered only 7.9, 9.2 and 8.8 of the required
10 Gb/s. We did not find the cause.

## Making splicing safe

A spliced page may be reused once it is acknowledged, unless the peer is on the same machine: then
its receive queue refers to the page itself. A starved benchmark viewer did read wrong bytes that way.
Addresses cannot identify such a peer (a container has its own), so the relay sends the first five
bytes of each response with `MSG_ZEROCOPY`, and splices only if the kernel reports that it did not
copy them. The benchmark overrides that with `unsafe_local_zero_copy`, and then holds sent blocks for
2 s, which raises its resident memory by a quarter. The gain has not been measured over a physical
network device.

The relay splices only bytes within the viewer's window, so a paused player pins no blocks, and only
while the pool is below the configured buffer, so unacknowledged blocks displace no reservation.

## Removing splicing

Commit `a190e7a` has the final form of splicing (`src/relay/driver/page_splicer.cc`); the parent of the commit that deletes
that file is the last one with it. The argument above was wrong: an acknowledgement does not end the kernel's use of a page.
A retransmission that waits in a queueing discipline or a device's ring when the original is acknowledged still refers to it,
and would carry another stream's bytes. This was found by reading, and not reproduced.

| Option | Result |
|---|---|
| `MSG_ZEROCOPY` for every write, whose completion does end the kernel's use | Safe, but no test network here can show a gain: loopback and tunnels copy |
| Hold each block for a fixed time | No bound on a queue's delay is guaranteed |
| Remove it (chosen) | Every deployment on several machines uses TLS, which never spliced, and [a plaintext run](separate-machines.md#zero-copy-sending) spliced 0 of 15.8 GB |

## Write size

Quiet, 1,000 viewers, the six configurations running at the same time, three rounds:

| Write | nginx | Wavelength | Ratio of medians |
|---|---|---|---|
| 30 kB (120 ms) | 0.948, 1.027, 1.139 | 0.818, 0.903, 0.959 | 1.14 |
| 60 kB (240 ms) | 0.801, 0.889, 0.975 | 0.593, 0.658, 0.681 | 1.35 |
| 120 kB (480 ms) | 0.751, 0.816, 0.868 | 0.471, 0.532, 0.565 | 1.53 |

A starting stream needs 120 ms writes. Choosing the interval from each stream's guard time carries
1.7 times the viewers of that fixed interval.

## Scaling

Quiet, 4,000 viewers for each worker, 256 KiB buffered:

| Workers | Gb/s | Relay | Origin |
|---|---|---|---|
| 1 | 8 | 0.474, 0.539, 0.483 | 0.164, 0.173, 0.162 |
| 2 | 16 | 0.526, 0.535, 0.528 | 0.172, 0.177, 0.177 |
| 4 | 32 | 0.670, 0.656, 0.603 | 0.204, 0.206, 0.192 |

Four relay workers are 74% as efficient as one. The origin, which has no pool, is at 80%, so the
pool's mutex is probably not the main cause; we did not profile it.
