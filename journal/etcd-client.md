# The gRPC client, and newer versions of etcd

**Question.** `store/grpc_client` and `grpc_session` are 324 lines on nghttp2. Would Debian's gRPC 1.51 be simpler?

A prototype with the same `CallMethod` on `grpc::GenericStub` took 30 dense lines, without TLS. One put at a time against one
etcd 3.4.23 member on loopback, 1,000 calls for each figure, alternating, on 10 cores:

| Value | Client | p50, three runs (µs) | CPU for each call (µs) |
|---|---|---|---|
| 1 KiB | Own | 1,072, 984, 877 | 208, 193, 171 |
| 1 KiB | Library | 1,499, 1,185, 1,238 | 667, 530, 565 |
| 64 KiB | Own | 1,609, 1,653, 1,872 | 330, 307, 369 |
| 64 KiB | Library | 2,173, 2,176, 2,445 | 836, 802, 847 |

The p99 did not differ consistently. The process had 54 threads with the library, of which the own client needs none.

The library is the shorter for plaintext calls, and costs 0.2 to 0.6 ms for each append. But it has its own sockets
and TLS. Certificate loading and reloading would need a second implementation, and its descriptors would escape the
process's limits. It also adds 14 MB of libraries and their dependencies to the package. The own client
shares its sockets and TLS with every other connection, and nghttp2 does the protocol's hard part, so it stays.

## etcd 3.5 and 3.6

`--experimental-backend-bbolt-freelist-type` exists only in 3.4; later versions have the `map` list by default. The
setting is now passed as an environment variable, which they ignore, so no version detection is needed. The store's unit
and integration tests pass on 3.4.23 and on 3.5.16. No build of 3.6 was at hand, so it is untested; its source still accepts
`--experimental-peer-skip-client-san-verification`, the one other experimental flag.

The supervisor now refuses every version but 3.4 and 3.5. It decides which disk may start by parsing etcd's write-ahead log, so
an untested version risks confirmed writes, not only a failed start. To admit 3.6, run `store_test` and `test_store.py` on it.
