# A TLS 1.3 record layer

## Problem

With TLS on both hops, the relay carried 0.86 times nginx's viewers per core and the origin 0.68, against a
target of 2.2. `StreamSocket` copied each 16 KiB record and made one system call to write it and two to read it.
Debian's OpenSSL 3.0 has no VAES code: `openssl speed` gives 3.1 GB/s for AES-128-GCM, against 9.1 in 3.6.5 and
10.3 in 4.0.1. The development kernel has no kernel TLS.

## Options

All figures are CPU seconds for each GB, with AES-128-GCM on an AMD EPYC with VAES whose other cores were busy.
Relay and origin are from `benchmarks/compare_nginx --only wavelength --seconds 6`: 1,000 viewers at 2 Mb/s over loopback,
`byte_scale` 1, with probes. The four variants ran side by side on three cores each; two rounds finished in the time limit.
Write and read are the median and the worst of three runs of `tls_benchmark` with 256 KiB calls.

| Design | Commit | Relay | Origin | Write | Read |
|---|---|---|---|---|---|
| OpenSSL 3.0, a call for each record | `d55787e` with the takeover disabled | 2.89, 2.95 | 1.80, 1.79 | 0.78, 0.82 | 0.54, 0.60 |
| A: OpenSSL 3.0, batched writes, 64 KiB of read-ahead | The change of `2644b4b`, applied to `d55787e` | 2.40, 2.44 | 1.34, 1.40 | 0.75, 0.89 | 0.67, 0.69 |
| A on OpenSSL 3.6.5 | The same | 1.86, 1.91 | 1.09, 1.13 | 0.42, 0.42 | 0.35, 0.36 |
| **B: OpenSSL's handshake, and records on libipsec-mb** | `d55787e` | 1.48, 1.49 | 0.93, 0.91 | 0.38, 0.39 | 0.21, 0.21 |

By itself, batching saves 17% in the relay and 24% in the origin. B takes 39% and 33% less than A on the library that
Debian 12 has, and 21% and 17% less than A on a newer OpenSSL, which the package would have to bundle and patch.
OpenSSL 4.0.1 has another ABI, and only its cipher was measured.

A has a second cost. OpenSSL cannot discard a record, so a blocked connection holds a whole batch, up to 528 KiB, and
a rendition switch cannot replace those bytes. B holds one record. So B is the default, and other versions, suites and
CPUs keep a call for each record.

## Decisions within B

- **Partial writes.** The first incomplete record is kept as ciphertext. Later ones are discarded and their sequence
  numbers are used again, which is safe because the kernel took none of their bytes. The writer sizes a batch by what
  last filled the socket. The gain of that estimate was not measured by itself.
- **Tickets.** OpenSSL has no call that creates or parses a ticket outside a record. After the takeover its session
  writes to a null BIO, and the message callback supplies the ticket. A received ticket is sealed again, in memory, with
  the key that the session expects.
- **Sequence numbers.** Tickets in the handshake already use the application key. The message callback counts their
  records, and there is no takeover unless that count equals the number of tickets.
- **Key updates** come after 2^23 records. The RFC's limit for AES-GCM is 2^24.5.

## What failed

- The first reader received one record more than the caller's buffers needed. An origin's test then hung: the last read
  of the node handshake had also taken the first request, and the worker that was handed the socket waited in `epoll`.
  A check in each caller would be easy to forget, so the reader now receives only bytes that the buffers certainly need.
  That costs a second `recv` for a record that straddles their end. A's read-ahead has the same hazard.
- libipsec-mb 1.3 writes a global error code in each call, so contention between threads was expected. With 8 threads,
  writes take 0.37 s/GB and reads 0.21, as with one.
- Prefetching the pool's next 4 KiB before encrypting it halved the cipher's time in a microbenchmark, and gained
  nothing in the relay.

## Verification

Unit tests exchange randomly divided data with OpenSSL and GnuTLS in both roles, and give the same invalid records to
this layer and to OpenSSL's. They pass under ASan and UBSan. With OpenSSL 3.6.5 preloaded, every case of this layer passes.
Two reference cases fail there, because that OpenSSL treats `user_canceled` followed by `close_notify`, and a late
`change_cipher_spec`, differently from 3.0. The fuzz target `tls_records` ran 61,000 inputs in 20 minutes without a
finding; its three handshakes for each input make it slow. Integration tests play over TLS in Chromium and ffmpeg.

A model that did not write the layer reviewed it before the change to read-ahead, and found no nonce reuse and no
delivery of unauthenticated data. That review added the check of the ticket count and the limit on consecutive key
updates, and removed a quadratic copy in small reads.

## Handshakes and the controller's sockets

A full handshake with a P-256 certificate takes a server 354 to 375 µs with the takeover, and 349 to 374 without.
A 400-byte message takes 6.0 µs to write instead of 7.9, and 1.2 µs to read instead of 3.7.

The table has shares of the controllers' socket threads under `wavelength bench-control` with TLS, from one 5 s profile each.

| | Shared connections, 4,000 plays/s | `--device-connections`, 1,000 plays/s |
|---|---|---|
| The executable, including Asio | 28% | 14% |
| `sendmsg`, including loopback delivery | 21% | 7% |
| OpenSSL | 7% | 37% |
| Allocation | 10% | 6% |
| `epoll_wait` and `epoll_ctl` | 11% | 9% |
| `recv` | 4% | 3% |
| libipsec-mb | 2% | 1% |

With shared connections these threads still take four times the core thread's time, and no function in user space has over 3%.
Two changes were built: waiting before the read that follows a short one, and caching 16 coroutine frames instead of 2.
The profile bounds each at a few percent. Three runs side by side were overloaded and varied by more than that (1.34 to
1.56 cores before, 1.37 to 1.63 with the first, 1.43 to 1.61 with both), so neither was kept.
