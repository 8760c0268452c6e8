# Review of external interfaces and of the structure

## Interfaces

The gRPC client, the HTTP server and client, the store supervisor, the socket code of the media path
and the FFmpeg commands were read for their handling of limits, errors, pages and retries. nghttp2's
reference was opened; the other rules were checked from the reviewing model's knowledge of them.

| Interface | Mismatch | Test |
|---|---|---|
| HTTP/2 | A connection returned to the pool after a GOAWAY, although nghttp2 then starts no request on it | `GrpcSessionTest` |
| gRPC | The length and compression flag of a reply's message were not checked | `GrpcSessionTest` |
| RFC 9110, 15.1 | Only stream replies forbade caching, so a proxy could keep `/healthz`, the catalog or a title's 404 | `HttpTest` |
| RFC 9112, 2.2 | An empty line before a request got a 400 | `HttpTest` |
| RFC 9112, 3.2 and 6.1 | HTTP/1.0 requests with two `Host` fields or a `Transfer-Encoding` were accepted, and so was an empty `Transfer-Encoding` | `HttpTest` |
| `sendfile(2)` | It returns 0 at the end of a truncated file, and the origin's worker then repeated it forever | `RelayConnectionTest` |
| libfaketime | It removes its shared memory only at a normal exit. The launcher now does, unless it is itself killed with SIGKILL | `test_up.py` |

Nothing was found in etcd's paging, compaction, leases, alarms or membership, or in the zero-copy sends.

These remain, and are documented:

- `If-Match` and `If-None-Match` are ignored, and a 416 has no `Content-Range`.
- In a source that changes from 4:3 to 16:9 at one picture size, the filter graph kept the first aspect
  ratio. When the size changed too, the output's sample aspect ratio followed.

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
