# Title records and replica repair

**Problem.** More than 40 nodes must follow 60,000 records that change at the rate of a bulk ingest,
without relying on etcd's watches, and no failure may delete a title's last copy.

## Following changes

These were compared on paper. Filtering all records by revision makes etcd load all 60,000 for each
poll. With 256 buckets, an origin with an empty disk would cause about a million loads a second across
the nodes. We chose a numbered list of the last 4,096 changes, so that a poll costs only what changed.
Its counter serializes all writers. With one title in each transaction, that limited restores to
about 220 titles a second.

`title_catalog_benchmark 2000`, one run on a shared machine, with 200 KB of media for each title:

| Operation | Seconds |
|---|---|
| Publish, 8 at a time | 11.7 |
| Origin start; controller start with its cache | 0.15; 0.19 |
| Controller start with an empty disk | 4.5 |
| Backup; restore | 0.06; 9.1 |

Replicas have since been loaded on 8 threads. A run with 60,000 titles failed at 21,758: its three nodes
share one process, and each mapped one file for each title, which reached Linux's 65,530 mappings. One
controller would have failed just above our catalog's size. Files past 60,000 are now read into memory.

## 60,000 published titles

We then published 60,000 three-second traces with `wavelength ingest DIRECTORY --jobs 8` on
`up --loopback`, with the state in memory (tmpfs). The run was interrupted once, and the cluster
restarted. Each figure is one run on a shared 32-core machine with a load average near 100.

| Operation | 10 titles | 60,000 titles |
|---|---|---|
| Resume: 11,234 unchanged, 48,766 published, none failed | | 845 s |
| `status`, `events`, `pin`, `cap`, `close`, `ingest --remove` | 26-48 ms | 27-48 ms |
| Catalog page, search, title, `stream.ts` redirect (with curl's start) | 14-28 ms | 20-37 ms |
| Viewer page; console, in Chromium | 0.36 s; 0.22 s | 0.32 s; 0.24 s |
| Restart of the whole cluster | | 8 s |
| `backup` | 37 ms | 1.7 s |
| `restore`, nothing missing | 44 ms | 9.4 s |
| `restore` into an empty store, with empty controllers | | 75 s |

A controller had 60,161 mappings and 440 MiB resident. Two operations were changed:

- `restore` writes 60 titles in each transaction; etcd allows 128 operations. That gave 800 titles a
  second, including the controllers' downloads. The old code was not run at this size.
- `ingest` printed nothing for over 25 s while it searched each trace for a manifest's header. A
  substring test now excludes traces first, and the listing takes 2.2 s.

An origin with an empty disk still withdraws from one record in each transaction, about 120 a second.
That is 40 s for its 4,500 titles among 40 origins, but 8 minutes with 3 origins. Nine plays that
started meanwhile had no stall and the usual startup time, so we left it.

A full read of the records used one revision, which etcd compacts after 15 s, so a slow read would
have failed on every attempt. This was found by reading, not observed. The read needs no fixed
revision, because the next poll replays every change since it began.

## Deleting

An origin deletes only what a record tells it to: a retired version, or one that its assigned origins
confirm that they hold. Deleting files without a record would be simpler, and would empty every origin
a day after the store was lost. The cost is a leak: a version that was uploaded but never published
stays until it is published or an operator deletes it.
