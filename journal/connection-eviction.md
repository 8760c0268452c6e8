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
