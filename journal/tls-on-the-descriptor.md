# TLS directly on the descriptor

## Problem

After the request header, a media connection leaves the HTTP server for a relay worker with its own
event loop. The worker needs the real TCP socket, because it derives the viewer's buffer level from
acknowledged bytes. The development kernel has no kernel TLS.

## Options

They were compared on paper; only the last was built.

| Option | Drawback |
|---|---|
| `asio::ssl::stream` under Beast | The session sits behind memory BIOs inside an Asio object, so it cannot move to another event loop. Every HTTP function is instantiated twice |
| Terminate TLS and hand over one end of a socket pair | Two more copies of each byte, and the worker sees the pair's acknowledgements instead of the viewer's |
| OpenSSL on the descriptor, with Asio only for readiness | One more `epoll_ctl` for each wait |

`StreamSocket` is a descriptor and an optional session. HTTP, node connections and the media path
share it, so plaintext and TLS run the same code and the same tests. Beast is left as a parser, in
one source file.

Vector writes are gathered into 16 KiB records. OpenSSL wants a blocked write repeated with at least
the same length, and a relay's blocks need not divide the same way twice.
Most connections now leave OpenSSL after the handshake; see [the record layer](tls-record-layer.md).

## A later correction

The first version had one certificate for each node. Browsers need one from a public authority, but
adding that authority to `ca_file` would let any of its customers authenticate to etcd. Nodes now
take a second certificate, selected by SNI.
