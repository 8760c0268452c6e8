# Reconnection storms

**Problem.** Once a shortage of CPU time had stalled some viewers, their reconnections kept the CPUs saturated, on [one machine](five-shards.md#on-32-cores) and at [the full size](full-size-with-failures.md).
On 48 machines, 181,000 viewers fell to 110,000 and stayed there, although the plays had fallen to 20 a second.

## Causes

`bench` on 4 cores, with TLS, `regional`, `byte_scale` 1/16, 8 relays, 160 plays a second and `max_cpu_load = 1`. It collapsed at 5,300 viewers. Temporary counters gave these totals for the next 20 s.

| Event | Count | Attempts that it caused |
|---|---|---|
| A viewer stalled, and closed its connection when the next data arrived | 1,719 | With the next two rows, 7,260 for 2,389 locates |
| A silence timed out | 594 | |
| A relay's response timed out | 33 | |
| A question about a silence, or a stall's report | 2,021 | 4,097 |

Nearly every attempt had its own TLS handshake, so 3,700 stalls cost about 11,000 handshakes. We had expected silence timeouts to dominate. The histories of the 48 machines show the same order of events: a stall,
data within 0.05 to 0.8 s, a close, and then 3 to 25 s without video.
