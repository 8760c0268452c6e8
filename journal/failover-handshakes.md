# TLS handshakes of a mass failover

**Problem.** In `origin3_kill_512k` of the drop matrix, 900 viewers fail over to the only other relay. On `rural` that took 5 to 8 s in three of
three runs on virtual machines, with over 500 stalls, although two of them had 8 cores and timely load processes. Only about 30 to 100 viewers reconnected in each of the first two seconds.

A client raced a second connection after 0.25 s, and more after 0.5 and 1 s. That was meant for a lost SYN, but it also applied while
the TLS handshake waited at the relay. So a relay that was behind got several handshakes from each client, on its one listener thread.

The same case with the kill at 11 s, about 750 failovers, `rural`, `byte_scale` 1/16. Each of six 8-core virtual machines ran each variant once.

| Variant | Slowest failover of a run, s | Runs with violations |
|---|---|---|
| Unchanged | 1.49 to 3.55 | 3 |
| Four listener threads, and four handshake threads in each load process | 1.51 to 2.93 | 1 |
| The client races only the TCP handshake | 1.42 to 1.83 | 0 |
| That, and four listener threads (chosen) | 1.31 to 1.66 | 0 |
| All three | 1.05 to 1.72 | 0 |

## What remains

In 5 of the last 18 runs, and 1 of the first 12, 340 to 1,500 schedules changed for a capacity drop. In such runs elsewhere, the surviving relay had lowered its
ingress limit from 348 to 125-148 Mb/s. Its only padding sources were three origins with 187 Mb/s in all, and it cannot tell their queues from its own.
