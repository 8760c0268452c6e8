# The relay that a viewer calls

## Problem

A viewer sends its play to a relay, and gets its media on the same connection only if the planner chooses that relay. The planner
chose the emptiest of four. Two more faults of the same search showed at the full size:

- 15,259 plays got `no_cpu_time` beside idle relays. The guess was that the emptiest relays were the closed ones. That was wrong:
  closed relays were already ranked last as primaries. But backups were ranked only by their share of the primary's load, and a closed
  relay gets no new backups. So its share became the least, and with four closed relays no candidate was left.
  This cause comes from reading the code; that run was not traced.
- Each retry in a region without relays computed schedules for all plan options.

## Choice

| Rule | Reason |
|---|---|
| The called relay is first if it has over half of the best compared relay's free capacity | It always holds on links that are under half full, and shrinks the imbalance in proportion as they fill. It also bounds what clients that all call one relay can put on it |
| It is skipped for a relay with a copy once a link of the fetch is over half full | Until then the origin has room for the fills, which take a fifth |
| Closed relays are the last backups | The cause above |
| If the first relays or backups fail, a play tries all others whose egress can take its floor | A play is refused only if no relay fits. It does not apply to a shortage of measured capacity, where it would make every relay probe |
| `HasUpRelay` precedes every schedule | A counter for each region, so the test takes constant time |

The preference is not in the log. After a takeover, a queued play gets the emptiest relay.

## Measurements

`wavelength plan`, in which each viewer calls a uniformly random relay of its region.

| Scenario | Viewers: 0.3.0; now | Redirected |
|---|---|---|
| `six_hour_evening.toml`, full for four of its six hours | 20,016; 20,036 | 56%, with 62% of the admitted plays queued first |
| 400 plays a second on 50 relays, under half full | All 39,728 plays admitted | 0.0% |
| The same, all for one title | All admitted | 0.0% |

In the evening, downgrades at seeks and resumes rose from 1,688 to 2,093, and each was upgraded again. The rules were not measured
separately; the likely cause is that the last pass fills the gaps that seeks used.
