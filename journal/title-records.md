# Title records and replica repair

**Problem.** More than 40 nodes must follow 60,000 records that change at the rate of a bulk ingest,
without relying on etcd's watches, and no failure may delete a title's last copy.

## Following changes

These were compared on paper. Filtering all records by revision makes etcd load all 60,000 for each
poll. With 256 buckets, an origin with an empty disk would cause about a million loads a second across
the nodes. We chose a numbered list of the last 4,096 changes, so that a poll costs only what changed.
Its counter serializes all writers. That limits restores to about 220 titles a second.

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

## Deleting

An origin deletes only what a record tells it to: a retired version, or one that its assigned origins
confirm that they hold. Deleting files without a record would be simpler, and would empty every origin
a day after the store was lost. The cost is a leak: a version that was uploaded but never published
stays until it is published or an operator deletes it.
