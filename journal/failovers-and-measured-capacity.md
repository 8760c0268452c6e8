# Failovers that waited for measured capacity

**Problem.** Of 50,000 seeds, 4 missed a failover target and one broke P5. Only about 1 seed in 40 kills a relay, so a
temporary patch gave every seed one fault of a chosen kind, ended it 2 to 8 s later, and tightened the targets by 0.05 to 0.3 s.
Another printed the resource for which a change waited.

Half of the slow failovers, and all that stalled a viewer for over 1 s, waited outside the log for the `measured` rate of a shared link. No such link
had dropped. Once a relay has failed, the others are full, and probes prove only about 90% of what they can receive.

## Options

Each row was measured with the kept rows above it, on the same seeds before and after. Other parts changed meanwhile.

| Option | Result | Kept |
|---|---|---|
| Plan a reconnection again as soon as the measured rate that it fitted has gone, not after 0.5 s | 15 to 10 of 4,000 kills missed a target tightened by 0.1 s | `5c8c1d4` and its parents |
| For 3 s after a relay's failure, `measured` does not fall with the logged peak, up to the carried rate | It removed the two longest waits (2.4 and 2.7 s) of 4,000 relay failures. But 3 of 6,000 seeds with overlapping relay failures and drops overbooked a link, by 1 to 10%, and passed without it | No: P1 |
| After 150 ms, the link's other streams shed load down to `measured` | 3 to 0 of 5,000 relay failures broke P4, and 7 to 7 missed a target tightened by 0.05 or 0.1 s | `8013ff0` |
| A queue that a wider link shares does not cap an inner link. A failover during a long startup awaits no probe | 7 to 3 of those 5,000. The first also removed a failover of 3.06 s | `2aef262`, `83b4c50` |
| Always log a waiting failover in the batch that sheds for it | Not tried. Like the second row, it raises a load within an unproven rate | No |

Shedding has a cost. While `measured` only covers the logged peak, it falls with each downgrade, so rounds repeat until the load is below
the proven rate. In one trace, three rounds removed 15% of the link's load for a stream of 0.3 Mb/s.

## Other causes

| Cause | Change |
|---|---|
| A viewer that lost its relay just before it began to play needed no startup delay, and so got no lead. Its first frame took 0.5 s | Every failover states its first frame (`3d468b8`) |
| On `rural`, 3 of 4,000 kills took over 1 s, with a connection that was 0.8 s late. We first planned to hedge the media request | The model of a TLS handshake was wrong. With nftables dropping one segment 1, 2, 3 or 4 times, Linux delivered it after 0.21, 0.41, 0.83 or 1.66 s. The model backed off at once, without a tail loss probe |

## What remains

Among over 5,000 relay failures with the relays' ingress as the bottleneck:

- A kill can still miss its target after lost packets, or while a viewer in its startup awaits the probe of a suspected link.
- One seek stalled for 0.06 s on the surviving relay. Path probes took a fifth of its ingress while reads waited for that link for 1.5 s.
