# Connections that wait for their peers

**Problem.** A client keeps its controller connection for 60 s, and a controller refused every caller past 16,000
connections. That capped it near 270 plays a second: of 40,000 plays at 2,000 a second, the last 8,000 got `overloaded`.
With 17,000 idle connections from one address, a failover took 12 s.

| Option | Verdict |
|---|---|
| A shorter idle timeout, or `Connection: close` | Any value still has a rate that fills the table, and it costs handshakes at low load |
| A limit for each address | Locks out a carrier's NAT or a proxy, and does nothing about many devices |
| A larger limit | The descriptor limit comes next |
| Close a waiting connection for each new one (chosen) | Connections live as long as there is room, and clients of 0.1.1 need no change |

A connection is evictable from `accept` on, except while a handler runs or after a node has authenticated. The first
version made it evictable only once its task had started. In a burst the flood's connections were then accepted but not yet
candidates, and the one honest caller was evicted; `FloodFromOneAddressSparesTheCallersOfOthers` caught that.

The victim is the longest waiter. Preferring the address with the most connections at all times would evict a NAT's
callers in mid-handshake while other connections had idled for seconds, so that rule applies only when every wait is under 2 s.

Long polls cannot be evicted, because the descriptor stays open until the handler returns. Instead, plays and polls are
refused once requests in progress hold two thirds of the table.

## Descriptors

The kernel gives the lowest free number, so a high number shows a shortage. Evicting one connection for each high number
does not converge: the next connection fills the gap without an eviction, and the total grows. With 64 evictions at a
time, about one descriptor in 64 stays above the threshold.

The accept loop first yielded with a zero timer. Under libfaketime with a clock set back, that timer never fired, and
the server stopped accepting. It now posts itself.

## Handshakes

The first run of `scenarios/control_plane_devices.toml` collapsed within a second, at about 1,000 handshakes a second. The
guess was an overloaded load generator. A profile showed generic big-number arithmetic on both sides: the host's OpenSSL
configuration put P-384 first, and the controller's HTTP threads spent 3.4 cores on those handshakes. The product now orders the
groups itself. A client that offers only a P-384 key share still costs that much.

OpenSSL also built the certificate chain in each handshake and sent the root, which the client parsed. The chain is now
built once, without the root. That and a library context for each thread of the load generator took the generator from
about 5 cores to 3.3 at 2,000 handshakes a second; the two were measured only together, and on different machines.

## Result

`bench-control scenarios/control_plane_devices.toml --device-connections`: loopback, TLS, emulated nodes, `byte_scale` 1/16,
300 s, one run each. The generator, both controllers and the stores share the cores. Times include the handshake.

| Cores | Plays a second | Admitted; failed | Play p50, p99 outside faults (ms) | Slowest failover call (ms), by the relay's viewers | Controllers' cores |
|---|---|---|---|---|---|
| 10 | 2,000 | 600,651; 0 | 49, 484 | 710 of 743; 733 of 1,250; 2,417 of 1,680 | 3.0 |
| 8 | 1,000 | 299,858; 0 | 19, 60 | 235 of 372; 835 of 623; 670 of 850 | 2.0 |
| 8 | 2,000 | 145,601; 455,050 | 473, 10,492 | Most failed | 0.9 |

The first run sustains the rate, and its failover calls stay within P5's 3 s, but they miss the 0.5 s target. A relay has
about 670 viewers today. The generator spends about 1.7 ms on each handshake, so a relay's 743 viewers cost it alone over a
CPU second; the controller's part of the delay is unknown until the generator runs on another machine.

In the last run the machine was saturated from the start: a short run had left 6% of it idle. After the first timeouts the
controllers were mostly idle and the failures recurred each minute. That fits a generator that has run out of descriptors, since
it then also holds connections to the standby for 60 s, but it was not confirmed. Earlier runs of that kind had up to 29 stops
answered with `unknown_stream`, which were not traced; a forwarded `DELETE` that is repeated would explain them. With stops
as frequent as plays, each on a new connection, no run on one machine kept up.

## Idle connections from the viewer's address

`up --loopback` on 8 cores. Each idle connection to the leader had made one request; the
leader kept 16,000. A failover counts from the start of `wavelength fault kill`, which itself takes 20 to 47 ms, until media
arrives from another relay. Each cell is one run of the current client and one of 0.1.1, in ms. None stalled.

| Idle connections | TLS | Admission | Failover |
|---|---|---|---|
| 0 | No | 9, 9 | 27, 28 |
| 17,000 | No | 7, 8 | 25, 25 |
| 25,000 | No | 7, 10 | 34, 33 |
| 17,000, opened after the play | No | | 28, 30 |
| 0 | Yes | 10, 18 | 44, 35 |
| 17,000 | Yes | 10, 15 | 51, 46 |
| 17,000, opened after the play | Yes | | 56, 70 |

## Overload

The last run under "Result" measured the load generator: in a reproduction it sat at its descriptor limit while the controllers used 0.3 cores.
With the leader pinned to one core at 2,000 plays a second, goodput held, but failover calls took a median of 5.6 s, which breaks P5. Before its handshake a
failover looks like a play, except for its address. A prototype that served the addresses of admitted viewers first answered 274 of 291 such calls within
0.31 s, and the rest with a 503. [Session tickets](handshake-priority.md) have since extended it. For each of 100 stops that got `unknown_stream`, the stream's last audit event was that stop, so
those were repeated requests and not lost admissions.
