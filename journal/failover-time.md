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

## The keyframe was not the main cause

Traces of simulated kills on saturated clusters with real frame sizes showed the slowest viewers getting
their *first byte* after 0.5 to 0.6 s. Reads are served by deadline, and a stream with 4 s of guard time
waited behind every other read. For those 600 ms a stream now has the deadlines of one that starts.

A burst was tried first: four times the schedule's speed for 0.3 s, then half speed, within the client's
free buffer. `max_failover_s` in eight simulated scenarios with 2 to 30 relays:

| Version | Values | Over 0.5 s |
|---|---|---|
| Short steps only | 0.43, 0.53, 0.27, 0.21, 0.54, 0.44, 0.36, 0.66 | 3 |
| With the burst | 0.50, 0.89, 0.52, 0.54, 0.75, 0.45, 0.38, 0.69 | 6 |
| With early deadlines (kept) | 0.19, 0.17, 0.17, 0.21, 0.32, 0.20, 0.34, 0.20 | 0 |
| With both | 0.20, 0.21, 0.15, 0.13, 0.21, 0.22, 0.36, 0.18 | 0 |

The burst lengthens the queue in which the slowest streams wait. In two sweeps of the same single-fault
seeds, stopped after 80 s, one missed a target with early deadlines and four with both. It was removed.
