# The ledger's unit

**Problem.** Loads are 32-bit multiples of 1,024 b/s, and four must sum without overflow, so a link ended at 549 Gb/s. The origins of [the next target](next-target.md) sum to 1.6 Tb/s.
A shard left a shared link of over 530 Gb/s unconstrained, so P1 and P3 did not hold for it.

| Option | Outcome |
|---|---|
| 64-bit loads | Not built. Every series would take twice the memory and half the vector lanes, and the ledger's cost is its cache misses |
| A unit for each resource | Not built. One rasterized load serves up to ten claims, and each would need its own conversion. About 70 expressions compare loads across resources |
| A unit of 4,096 b/s everywhere | Not built. Small networks with low rates would pay the rounding for nothing |
| **One unit for each ledger, from the sum of the configured origins** | No shared link can carry more than that sum. The instructions are the same, since the unit already varied with `byte_scale` |

A network of up to 549 Gb/s keeps 1,024 b/s. The next target gets about 2,800 b/s, which rounds a stream of 5 Mb/s up by 0.03% on average. The unit ends at 16,384 b/s, or 8.8 Tb/s, so that an absurd configured rate cannot make the rounding coarse.

The unit is not in the log, and each controller chooses it when it starts. Origins that join later count only after its restart.
