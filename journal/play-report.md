# A report of a night

## Problem

An operator wants a night's plays, refusals, startup times, stalls and quality by region and title. A night has millions of plays, in several shards.

## Options

| Option | Result |
|---|---|
| Page through `GET /v1/events` | Not built. Each stream event makes the controller look up the previous reservation and write JSON, and it omits the clock origin that playing time needs |
| Sum on a controller | Not built. It saves the transfer, but one request would run for minutes beside the leader's core thread |
| Page through `GET /v1/log`, with `since` and `until`, and sum in the command | Chosen. The controller only reads its archive, 480 KiB at a time, and leaves out the snapshots |

The report covers the plays that *began* in the period. A playback record names only its stream, so an earlier play's stalls could be attributed only from a snapshot.
A play is kept until 70 s after its end, because a leader can hold its reports for a minute. Startup times go into buckets of 2%.

## Measurement

`bench-control` with two shards, 6,000 titles and 6,000 plays a second that last 5 s, on three cores that the cluster and the command shared; the host's load average was 270.

| | |
|---|---|
| Plays that `bench-control` saw admitted; that the report counted | 814,421; 814,421 |
| Archives | 518 MiB |
| Time for the text; for `--json` | 6.6 s; 6.3 s. The command's own CPU time was 4.7 s |
| Peak resident memory | 116 MiB |

The command's share is about 6 microseconds a play. These plays had no playback records.
