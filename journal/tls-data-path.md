# The data path around the TLS records

**Problem.** With TLS on both hops, a relay carried 0.86 times nginx's viewers for each core and an origin 0.68. The target is
2.2 for both. Batched records (`d55787e`) halved the cost of both: from 3.56 to 1.75 and from 1.92 to 0.88 s/GB, in one
shared run each, with a draft of that commit. This entry is about the rest of the path.
**Result: 1.54 for the relay and 1.22 for the origin, against a better tuned nginx. Both miss.** [data-plane.md](../docs/data-plane.md#comparison-with-nginx)
has the runs, of `a10a8d1`.

Figures are CPU seconds for each GB, from `benchmarks/compare_nginx` (loopback, `byte_scale` 1), on EPYC virtual machines with
VAES and Linux 7.3. "Quiet" is an otherwise idle machine. "Shared" is 12 idle cores of a machine whose other 20 were saturated.

## nginx was not fully tuned

500 viewers, shared, AES-256-GCM. The variants of a batch ran at the same time, once.

| Change | Relay before, after | Origin before, after |
|---|---|---|
| `tcp_nodelay off` | 2.87, 2.90 | 1.33, 1.34 |
| That and `ssl_buffer_size 64k` | 2.87, 2.90 | 1.33, 1.32 |
| `output_buffers` of 64 KiB instead of 256 KiB (kept) | 2.67, 2.62 | 1.18, 1.11 |
| The same with 32 KiB | 2.67, 2.64 | 1.18, 1.12 |
| 64 KiB, and `sndbuf` of 1 MiB instead of 256 KiB | 2.74, 2.70 | 1.22, 1.01 |
| 64 KiB, and no limit on `sndbuf` | 2.74, 2.62 | 1.22, 0.95 |

The limit was meant to give both systems the same memory, but the comparison is about CPU time. nginx now gets up to 4 MiB of
socket buffer for each viewer, and AES-128-GCM (`d6bb284`). The buffers alone lower our origin's ratio by 22%.

## Roofline

A throwaway program timed each part on one core, with 480 KiB at a time. The last two columns are from a profile of the
workers. All are shared.

| Part | Alone | Origin's worker | Relay's worker |
|---|---|---|---|
| `pread` from the page cache | 0.10 | 0.12 | |
| XXH3, already dispatched to AVX-512 | 0.02 | 0.03 | |
| `recv` | | | 0.17 |
| Decryption into the pool | 0.12 to 0.18 | | 0.20 |
| Encryption | 0.09 from the CPU's cache; 0.15 to 0.21 from the pool | 0.13 | 0.26 |
| `send` | 0.18; 0.24 to 0.36 for 120 KiB | 0.42 | 0.56 |
| Within `send`: zeroing new socket pages | | 0.18 | 0.26 |
| All else, including our own code | | 0.06 | 0.26 |
| Sum | 0.39 for an origin | 0.76 | 1.45 |

So a copying origin cannot exceed about 2.5 times nginx, even with no cost but those parts at their best. They are slower in the
workers mostly because the socket pages move between cores. With 600 viewers and all three processes on one core, the relay cost
0.89 instead of 1.12 and the origin 0.51 instead of 0.77; nginx cost 2.15 instead of 2.44, and 0.82 instead of 0.95. The benchmark
does not pin them, although that would give the relay a ratio of 2.4. Without TLS, the unpinned run cost 0.84 and 0.61.

## Small changes

One build switched between the variants every 0.48 s, in random order. Each figure is the median of 8 such windows, for the worker
thread alone; three quiet runs. Every variant but the second has the prefetch. Windows vary by 15%.

| Variant | Relay | Origin | Gain by itself |
|---|---|---|---|
| The cipher prefetches the next 4 KiB | 1.25, 1.35, 1.38 | 0.71, 0.78, 0.81 | |
| No prefetch (kept) | 1.27, 1.25, 1.27 | 0.75, 0.74, 0.77 | The prefetch has none |
| `SO_RCVLOWAT` of the rest of a reply | 1.26, 1.30, 1.33 | 0.74, 0.73, 0.81 | None |
| A relay's worker wakes at most every 3 ms | 1.24, 1.33, 1.22 | 0.70, 0.74, 0.76 | Within the noise, and it delays starts |
| 512 KiB of unsent bytes on an origin's socket | 1.26, 1.27, 1.30 | 0.73, 0.75, 0.74 | None on loopback |
| 33 records in a system call instead of 16 (kept) | 1.22, 1.36, 1.26 | 0.69, 0.74, 0.72 | A fifth fewer wakeups of the relay; the origin's 5% is within the noise |
| The origin copies from a mapping | 1.25, 1.28, 1.32 | 0.69, 0.71, 0.72 | 2 to 11% of the origin |
| It verifies and encrypts the mapping itself | 1.25, 1.36, 1.33 | 0.66, 0.73, 0.75 | 7% of the origin |

Mappings were rejected. Both need a handler for SIGBUS, the second can send bytes that changed after their verification, and the
benchmark's one file stays mapped, whereas a real catalog pays for page faults.

**Wrong guess.** In the throwaway program, the prefetch lowered encryption from the pool from 0.20 to 0.125. In the relay, with 13
variants alternating every 61 records, the best gained 0.04 there and 0.015 in decryption, and cost the origin 0.01 (shared).

On `regional`, an origin's sockets fill, and it encrypts 10 to 18% of its records twice; a relay up to 3%. At about 0.02 s/GB, that does
not justify a larger unsent limit, which would delay urgent replies.

## Splicing ciphertext

Only a send without a copy avoids the zeroing. A prototype encrypted into a ring of huge pages, and passed them on with `vmsplice`
and `splice`. Shared, without probes, at the same time, once:

| | Relay | Origin |
|---|---|---|
| `sendmsg` | 1.26 | 0.75 |
| A ring of 128 MiB; of 256 MiB | 1.04; 1.03 | 0.53; 0.51 |

It is the largest gain left, and it was rejected for the reason that [removed plaintext splicing](relay-data-path.md#removing-splicing):
nothing says when the kernel has released a page. A late retransmission could also expose a record that was sealed but not sent,
whose nonce is used again. `MSG_ZEROCOPY` reports the release, but copies on loopback, so it needs a physical network to be judged.

## Reads from the disk

The origin asked `cachestat` whether a read would block. That call also counts pages whose disk read is still in progress, so after
a readahead the worker waited for the disk. `mincore` does not (`a80c59a`). For pages that readahead had loaded, the check, `pread` and
XXH3 together cost 0.33, 0.31 and 0.29 with `cachestat`, and 0.24, 0.25 and 0.24 with `mincore`. That is twice the cost for the
benchmark's file, probably because that has large folios; nginx gains from those as well.

A disk thread reads and verifies a range that the worker then reads again. Readahead limits that to every fourth read. Reading only
the range's last block there gave 0.50, 0.57 and 0.67 against 0.67, 0.52 and 0.64 for a file on disk, so the second pass stays.
