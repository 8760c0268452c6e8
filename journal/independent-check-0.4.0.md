# The independent check of 0.4.0

A model tester that wrote none of the product recorded what its own clients sent and got while real processes failed, and checked that record against the documents.
The scripts are not in the repository. Two of them need a build of `54a7374`.

## Method

The clients share no code with the product's: set-tops that call relays or controllers, stock players, and players of HLS (MPEG-TS and CMAF) and DASH. They seek, pause, fall silent,
replace their streams, hedge, pipeline calls and request several segments at once.

| Subject | Check |
|---|---|
| Media | Every byte against the origin's files or the synthetic formula. For CMAF, every video and audio sample with its times, and some segments' decoded pictures |
| Admissions | No stream gets 404, each continues within 45 s of the last fault, and a confirmed stop is final. A stock player may get 404 after 9 s without media |
| Capacity | Sampled reservations against the shapers. At each admission, a lower bound of each link's load after any one failure, from the audit record |
| Audit record | It has each confirmed admission, refusal, seek, pause, report and stop, and each rendition and relay before its use. It is the same for a follower during the faults, at other controllers, and through filters |
| Rights and settings | Each is a register whose value is certain from a confirmation until the next command. Plays, seeks and earlier signed URLs must agree with it |

The check detected all of 25 errors that were injected into media and records.

## Runs

The last passing run of each script, on five cores of a machine with a load average of 100 to 600. An episode is a kill, pause, partition, power loss, full disk, drop or damaged file, of a node or a group. Nodes return with kept, old and empty disks.

| Script | Commit | Episodes | Streams | MiB verified | Events |
|---|---|---|---|---|---|
| `relay_faults`: TLS, a fallback region | `162e480e` | 13 | 327 | 619 | 12,274 |
| `origin_faults` | `3a301c52` | 11 | 283 | 608 | 7,060 |
| `control_faults`: two shards, power loss of all nodes | `04655d9c` | 11 | 320 | 415 | 12,102 |
| `window_faults`: cache windows | `37dc2500` | 9 | 121 | 308 | 8,162 |
| `overlapping_faults`: three shards on `regional` | `a8e72585` | 46 | 193 | 320 | 21,235 |
| `racing_requests` | `a9c3c534` | 12 | 178 | 222 | 4,963 |
| `high_rate_faults`: 8 Mb/s, blocked readers | `162e480e` | 7 | 57 | 1,129 | 2,010 |
| `admission_bursts` | `04655d9c` | 8 | 306 | 472 | 8,803 |
| `rights_faults`: 967 forbidden plays, none admitted | `04655d9c` | 9 | 669 | 400 | 8,583 |
| `replacement_faults` | `04655d9c` | 13 | 201 | 483 | 5,054 |
| `archive_faults`: kills during compaction, ten kinds of damage | `04655d9c` | 21 | 298 | 322 | 27,356 |
| `upgrade_from_previous`: 60 streams and 24,734 events of 0.3.0 | `04655d9c` | 1 | 186 | 679 | 27,491 |
| `previous_clients`: `play`, `load` and the library of 0.3.0 | `162e480e` | 9 | 136 | | 2,658 |
| `released_disks`: 0.1.0, 0.2.0 and 0.3.0, also compacted | `3a301c52` | 21 | | | 20,000 each |

With the script of the second finding, that is 1.4 million set-top frames, 16,584 video and 7,813 audio segments, 982 changes of relay and 1,843 rendition switches. No run had a wrong, missing or repeated frame, an overbooked link or a forbidden play.

## Findings

| Finding | Script | Result |
|---|---|---|
| A controller with an empty disk fetched plain segments faster than it compacted them, and the size limit deleted the oldest. Replacing both controllers lost three quarters of an archive that filled 55% of `audit.max_size` | `refetched_archive_is_trimmed` | Fixed in `ca8a410e`; the script passes |
| A pending change restored a rendition switch that was logged as applied, so stock players got 409 at a crash 10 s later | `stock_player_gets_409` | Fixed in `07cb0ecf`; the script passes |
| A heartbeat's report got 200 before it was durable. Takeovers lost 4 of 662 | `confirmed_report_is_lost` | Fixed in `07cb0ecf`; the script passes |
| For about 2 s after a takeover, a stream whose dequeue was confirmed can get 503 `queue_timeout`, also for its manifest, although it stays admitted | | It stays: the new leader cannot tell whether the former one confirmed it |

## What the check does not show

- Time bounds. Stalls and late replies are printed but give no verdict, because the machine lacked CPU time.
- Overbooking by less than about 30%: the lower bound reached 72 to 77% of a shaper's rate on full links.
- The loss of unsynced writes, because the testbed's power loss keeps the page cache.
- Disks that 0.1.1 itself wrote. It changed no format, so those of 0.1.0 stand for them.

## Failures of the check itself

- In a later run of `relay_faults`, at `04655d9c` and a third of its usual speed, four stock players closed their connections after timeouts, and got 404 9 s later. Stock players that leave
  are not parked, so the check now permits that. The script was not run again.
- Two later runs of `overlapping_faults` gave no result on the starved machine: a page of events took 1 s, and one run reported the audit record as unavailable. Neither had a violation before that stage.
- `origin_faults` first allowed 90 s for copies that need longer at their documented rate. It now uses a shorter title.
- Clients that fell silent lost their streams as stock players and under 0.3.0, as documented. Those clients no longer fall silent.
