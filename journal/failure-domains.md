# Failure domains

## Problem

A backup could lie on the relay's own host or rack. The question was whether the spare should also cover the loss of a whole domain.

## Options

`wavelength plan scenarios/six_hour_evening.toml`: 30 relays with floor backups, and `relays_per_failure_domain` as stated. One run each.

| Relays in a domain | Backups in another domain: viewers; egress played; spare | Also a spare for the domain |
|---|---|---|
| 1 | 20,026; 93.3%; 1.3% | The same |
| 2 | 19,998; 93.3%; 1.3% | 19,767; 92.1%; 2.5% |
| 5 | 19,976; 93.1%; 1.5% | 18,898; 88.0%; 6.7% |
| 10 | 19,932; 92.8%; 1.8% | 17,106; 79.8%; 15.0% |

## Decision

Placing backups in another domain costs at most 0.5% of the viewers, and is always on. A spare for the domain costs 1 to 14% at all times. It prevents no stall,
because [other streams shed quality](correlated-failures.md) for a failover anyway. So `reserve_for_failure_domains` is off. The downgrades that it saves in a large region were not measured.

The ledger sums backup loads under a domain's first node. That key must not change while claims exist, so a node keeps its first key until the controller restarts.

## Remaining steps

1. Cache copies are placed without regard to domains, so a cached stream's backup can share its domain.
2. Replicas span sites, but not the domains within a site.
3. `status` does not show domains, or warn of a region that has only one or very uneven ones.
