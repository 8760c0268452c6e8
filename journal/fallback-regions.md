# Fallback regions

## Problem

A region without relays lost all of its streams beside an idle region. With 80% of the demand in one of three regions, 43% of the plays were refused while half of the egress was idle.

## Design

A stream keeps its region, and only the search for a relay changes: each plan option tries the regions in order. The log needs no new field, since a path names its relay.

| Question | Choice | Alternative, which was not built |
|---|---|---|
| How do a region's own viewers come first? | Trunk reservation: a guest leaves room for another start on its relay | Evicting guests would end admitted streams, and a fixed share would leave capacity idle |
| Where does a refused play wait? | In its own region's queue | A queue on the fallback's link would hold back that region's plays |
| Free capacity in a fallback, or a lower rendition at home? | The fallback | |
| When does a guest return? | With its next connection, or by a move once its region has the same margin | Without the margin, each departure in a full region would cause a move |

## Measurements

`plan`: three regions of ten relays, with demand in the ratio 8:1:1 and 12,565 plays.

| `fallback_region_count` | Refused | Relay egress played | Redirected |
|---|---|---|---|
| 0 | 42.8% | 47.6% | |
| 1 | 20.8% | 68.6% | |
| 2 | 4.96% | 86.6% | 59.9% |

A later build, with disks, had 4.8% and 86.7% with two fallbacks. With one fallback, the busy region can use only 20 of the 30 relays.

Both relays of a region with 40 viewers fail, on `regional`. Nobody stalled or was downgraded.

| | Longest failover |
|---|---|
| `simulate`, killed | 0.41 s |
| `simulate`, power loss, before the client's last rules | 1.73 s |
| `simulate`, power loss, after them | 1.50 s |
| `bench`, power loss | 1.56 s |

## Remaining steps

1. A burst of a region's own plays finds only the margin free, and overflows to its own fallbacks. Guests' upgrades precede those plays.
2. Guests use the fallback's copies, but their requests count toward their own region's cache.
3. A play with a stale list tries two dead relays first, and reaches a controller after 1.8 s.
4. `plan` does not report refusals by region, and `status` does not count guests. The priority of own viewers has only a unit test.
