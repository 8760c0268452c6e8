# Review of external interfaces and of the structure

## Interfaces

The gRPC client, the HTTP server and client, the store supervisor, the socket code of the media path
and the FFmpeg commands were read for their handling of limits, errors, pages and retries. The first pass
opened only nghttp2's reference, and took the other rules from the reviewing model's knowledge. A second
pass compared the code with these texts:

| Text | Parts read |
|---|---|
| etcd 3.4.23, source | Error codes; the limits of 128 operations and 1.5 MiB; the field numbers of ranges, comparisons and transactions; `more`; compaction; alarms; status; the bounds of a lease's TTL; the validation of membership changes |
| RFC 9110 and 9112, in the HTTP working group's editor's copy | The MUST and SHOULD paragraphs of 9110, 13.1.1, 13.1.2, 13.2.1, 14.4 and 15.5.17, and of 9112, 2.2, 3.2 (without subsections) and 6.1 |
| Linux | An early revision of `msg_zerocopy.rst`; the errors of `accept(2)`; the errors and notes of `sendfile(2)`; `MSG_NOSIGNAL` in `send(2)`; the later fields of `tcp_info` in `linux/tcp.h` |
| FFmpeg 5.1, manual | `-fps_mode`, `-enc_time_base`, `-muxdelay`, `-autoscale`, `prev_forced_t`, and `eval` of `scale` and `pad` |

Still from knowledge alone: gRPC's wire format, the other sections of both RFCs, the kernel's accounting
behind `TCP_INFO`, and FFmpeg's other options.

These mismatches were fixed:

| Interface | Mismatch | Test |
|---|---|---|
| etcd | A failed transaction counted as an earlier success if its first put alone had the expected value | `EtcdTransactionTest` |
| HTTP/2 | A connection returned to the pool after a GOAWAY, although nghttp2 then starts no request on it | `GrpcSessionTest` |
| gRPC | The length and compression flag of a reply's message were not checked | `GrpcSessionTest` |
| RFC 9110, 15.1 | Only stream replies forbade caching, so a proxy could keep `/healthz`, the catalog or a title's 404 | `HttpTest` |
| RFC 9112, 2.2 | An empty line before a request got a 400 | `HttpTest` |
| RFC 9112, 3.2 and 6.1 | HTTP/1.0 requests with two `Host` fields or a `Transfer-Encoding` were accepted, and so was an empty `Transfer-Encoding` | `HttpTest` |
| `sendfile(2)` | It returns 0 at the end of a truncated file, and the origin's worker then repeated it forever | `RelayConnectionTest` |
| etcd membership | A change without a reply was repeated, and the refusal of the duplicate could fail an attempt to rejoin | `EtcdStubTest` |
| etcd status | `errors` also lists "no leader", which was taken for an alarm | `EtcdStubTest` |
| RFC 9110, 13.1.2 and 13.2.1 | `If-None-Match` was ignored, and a 412 preceded a 401 and the redirects and errors of a read | `HttpTest` |
| RFC 9112, 3.2 and 6.1 | The value of `Host` was not validated, and an unknown transfer coding got a 400, not a 501 | `HttpTest` |
| libfaketime | It removes its shared memory only at a normal exit. The launcher now does, unless it is itself killed with SIGKILL | `test_up.py` |

Nothing was found in etcd's paging, compaction or leases, in the zero-copy sends, in `accept` or in the
handling of SIGPIPE.

One departure is deliberate. A 206 states an upper bound as the complete length, where RFC 9110, 14.4 has `*`
for an unknown one. We served a 500-frame clip from a stub that disconnects twice. `ffmpeg -reconnect 1` decoded
all 500 frames with the bound. With `*` it decoded 337, because it did not reconnect the second time.

For a membership change we considered accepting etcd's refusal of the duplicate, if the member list then showed
an unstarted member. But etcd 3.4 can answer with a stale list, and that member could be an older one that has
voted. So the change is sent once, and a failure repeats the whole replacement.

## Structure

| Search | Result |
|---|---|
| A link at `-O0` with `--gc-sections --print-gc-sections` | Six unused functions. Two were removed; tests need the others |
| Identifiers, configuration keys and protobuf fields without a reader or a writer | None |
| Metrics that no page names | Fourteen of relays and origins, now in the runbook |
| Repeated logic | Two pools of idle connections, four copies of the code that opens a pipe, and two overload responses; now one of each |
| Files with more than one job | `net/tcp.cc` held the client, the server and the socket options |

A play request and a media byte take the paths in the architecture page. The one detour is that a stock
player's query is converted to JSON and parsed again. It stays, so that both entries share one validation.
