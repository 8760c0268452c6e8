# Origins' polls

## Problem

Each origin asks the leader for catalog changes twice a second, which reads the list of origins from the store, and probes every other origin every 2 s. Both grow with the square of the
number of origins. Does that matter at 40?

## Measurement

`wavelength up --loopback` without viewers or TLS, with 2 relays and 30 titles: CPU time and `etcd_mvcc_range_total` over 20 s, once each, on a busy host.

| | 4 origins | 40 origins |
|---|---|---|
| Cores of one origin | 0.017 | 0.017 |
| Reads a second, of all three etcd members | 177 | 463 |
| Cores of those members | 0.15 | 0.28 |
| Cores of both controllers, with everything else that they do for an origin | 0.07 | 0.19 |

## Decision

Nothing was changed. The polls of 40 origins add an eighth of a core to the store, and an origin's own CPU time does not show them; two thirds of it measure its links. An unchanged catalog costs one
small read, whatever the number of titles. The store's reads grow by 8 a second for each origin, and each list grows too, so several hundred origins would need a versioned list.
Ranking 60,000 titles again after a change of the origins was not measured.
