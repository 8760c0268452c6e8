# The client: one core, lazy playout, hedged calls

## Problem

Three programs need the same protocol: the player, a load generator that checks 6 million frames a
second, and the simulation. A failover has 0.5 s, even if the controller that the client asks is
paused and therefore accepts the connection and says nothing.

## Decisions

**No timer for each frame.** The playout state is derived when something happens: a delivery, a
command or one deadline. Events carry the exact time at which they happened, so a stall that is noticed
late is still recorded at the missed deadline. A buffered frame costs 8 bytes. A load process with
6,000 viewers had 54 MB resident.

**Hedging, not short timeouts.** A timeout short enough for the failover bound would abandon calls that
are about to succeed whenever the controller is slow. A second attempt goes to another controller after
150 ms, and the first reply counts. That made a new hazard: a paused controller wakes up and forwards
an old pause or seek after a newer call. Calls therefore carry a sequence number.

**The load generator applies no backpressure.** If it read only what fits, the kernel's receive buffer
would hold the excess and hide an overflow. The player does apply it.

**The clock is adopted as of the request.** The client is then never later than the relay assumes, and
cannot overflow. The simulation showed the other side: a request that a partition delayed by 1 s made
the client "play" frames before the response existed, and stall at once. A client now repeats an
adoption whose round trip exceeded 300 ms, once.

## Cost of the load generator

The budget is 8 cores for 200,000 viewers at `byte_scale` 1/16, which get about 417,000 deliveries a
second: 19 us for each. The unavoidable work is one `recv` of 7.5 KB and one comparison of those bytes.
Sockets are registered once with a level-triggered epoll set inside Asio's, so that a delivery needs no
`epoll_ctl` and no second read.

Measured in `bench` with 18,000 viewers at 2 Mb/s and `byte_scale` 1/16, as CPU time of the three load
processes over 10 s. The 32-core machine was shared, with a load average of 41-92.

| Variant | User cores | System cores | Scaled to 200,000 |
|---|---|---|---|
| Wake at each event | 0.27, 0.33 | 0.36, 0.48 | 6.9, 9.0 |
| The same under `perf record` | 0.39 | 0.55 | 10.4 |
| Poll every 4 ms while sockets are active | 0.23, 0.24 | 0.93, 1.22 | 12.8, 16.2 |

The profile had 13% in context switches, 11% in the kernel's copy and 4% in the comparison, so sharing
wakeups looked like the next gain. It was a wrong guess: system time more than doubled. That variant
removed the inner epoll descriptor from Asio's set and added it again after each idle poll. The likely
cause, not verified, is that the kernel then walks all 6,000 sockets to check for loops. It was dropped.

At `byte_scale` 1, 4,810 playing viewers cost 0.18 user and 0.37 system cores in one run, which scales
to 2.9 cores for 25,000.
