# Filler against slow start

**Problem.** On `regional`, a start burst of about 250 KB takes five flights from TCP's initial window of ten segments, and the connection is idle for the 30 ms of the decision. Linux takes a larger window only from a route or a privileged program.

| Option | Verdict |
|---|---|
| `initcwnd` on the hosts' routes | It would change the whole host's routing, so a package must not do it by default |
| **An interim response of 13 KiB during the decision** (chosen) | Its acknowledgements double the window. It adds 5% to the bytes of a start |
| 39 KiB, for two doublings | By arithmetic 13 ms more, because the second flight delays the media. It would take 80 ms of a 4 Mb/s link. Not built |
| Data with the server's TLS handshake | One more round trip, but for every connection, before any request. Not built |
| Ask for it in the query | A reverse proxy would pass that on, and may refuse a header of this size. A value of `Connection` ends at the first hop |

Filler takes at most 1% of a relay's egress. Without that bound, a burst of 1,650 plays in 0.5 s would take 11% of three relays of 1 Gb/s, which the measurement counts as lost capacity.

Browsers cannot set that field, and clients of 0.3.0 do not call relays, so neither gets filler. The simulation does not model it.

`scenarios/startup.toml` for 30 s, TLS, `byte_scale` 1, four cores without steal, mostly at `-O1`, alternately. No run had a stall.

| Startup p50/p99, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Without | 205/314 | 202/329 | 200/307 |
| With | 182/324 | 187/330 | 191/345 |

With the bound of 1%, a fourth run had 186/335. The median gains 9 to 23 ms, and **still misses the target of 150 ms**: 100 ms are the handshakes and the decision, and the burst still takes four flights. The p99 was 1 to 38 ms higher, with about 500 plays in a run.
