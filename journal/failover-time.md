# Failover time after a relay kill

The target is 0.5 s from the kill to each viewer's next frame. One run took 0.65 s, although the new
plan was in the log after 23 ms. The two slowest viewers both needed a keyframe next. A relay sends it
at the reserved rate, and with a full guard time it writes only every 480 ms, so the frame's last bytes
can wait for a whole step.

For 600 ms after a reconnection, a relay now writes every 60 ms. `max_failover_s` of
`benchmarks/fault_matrix relay_kill`, with 8 relays, 2 shards and `byte_scale` 1/64, both versions
running side by side on a shared machine at a load average near 68:

| Version | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Steps set by the guard time | 0.62 | 0.87 | 0.47 |
| Short steps after a reconnection | 0.45 | 0.58 | 0.44 |

What remains is the keyframe's own transfer time, so the target can still be missed. No viewer stalled
in these runs. Sending the first frame in a burst would exceed the reservation, and was not tried.
