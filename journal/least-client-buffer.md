# The least client buffer

## Problem

A rendition needed a buffer of 3.4 s at its mean rate: half of it is guard time, which was to outlast a silent relay (1.2 s) and a write (0.5 s). So 2 MiB never got 5 Mb/s, which it misses by 1%.
No promise needs that much: P4 permits a stall in the 3 s after a failure.

## Measurements

Simulated, with 2 MiB clients on four full relays, and 8 seeds on each of `regional` and `rural` for each of: no fault, a killed relay, a silent relay, a silent origin, and a 40% drop of an egress.

| Title rate | Buffer | Violations in 80 runs | Failovers from a silent relay with a stall |
|---|---|---|---|
| 4.9 Mb/s | 3.4 s | 0 | 0.5% |
| 6 Mb/s | 2.8 s | 0 | 3.6% |
| 7 Mb/s | 2.4 s | 0 | 6.1% |
| 8.3 Mb/s | 2.0 s | 0 | 10.3% |

We took 2.6 s, whose guard time equals the silence timeout and a tick. **That was wrong.** With 4 MiB clients of 15 to 25 Mb/s on `rural`, one viewer stalled in each of 4 of 180 runs,
and none in 120 runs with 3.4 s. The one that we traced was in a scene of about 3 times the mean, where its buffer held 1 s. So the mean rate is the wrong measure below 3.4 s.

## Decision

A buffer of 3.4 s suffices as before, so no client loses a rendition. A smaller one needs both of these, where `m` is the viewer's guard margin (0 on `regional`, and about 0.2 s on `rural`):

| Half of the buffer holds | For |
|---|---|
| 1.3 s + `m` at the mean rate | A silent relay |
| 0.5 s + `m` at the schedule's peak rate | Lost packets in the busiest scene |

The same case then passed 120 runs on `rural` and 80 on `regional`.

| `plan` | 3.4 s | 2.6 s | The decision |
|---|---|---|---|
| 2 MiB clients at the top of 5 Mb/s titles | 0 | | 60% |
| The same at 6 Mb/s | 0 | 55% | 42% |
| Egress played with 1 MiB and 5 to 8 Mb/s | 52.9% | 64.3% | 62.3% |

The other titles have a scene that 2 MiB cannot hold with that guard time. A [scene downgrade](scene-downgrades.md) could give them the top rendition elsewhere, but a stored schedule covers a whole title.
