# etcd's memory grew in a soak

- **Finder:** a model's soak of `79f49b8`, in which a restarted member had medians of 55, 47 and 61 MiB.
- **Symptom:** The growth check failed, and a leak was not excluded.
- **Cause:** Warm-up, and no leak. etcd keeps the raft entries since its last snapshot, which `--snapshot-count=5000` bounds, and 5,000 more for slow followers. Its live heap grows until it has 10,000
  entries, and Go's collector lets the heap reach twice that. A soak writes 40 to 50 entries a second, so a new or restarted member grows for about four minutes.
- **Fix:** None in the store. The soak [allows for the warm-up](soak-fails-correct-runs.md).
- **Test:** `test_soak_checks.py`, for the check.
- **Cost:** None.

`bench-control` of `acdba27` with 250 plays a second of 3 s each wrote 101,000 entries in 330 s, about as many as 35 minutes of a soak. Member 0's `/metrics` and memory, every 3 s:

| Entries, in thousands | 0 to 5 | 5 to 10 | 10 to 40 | 40 to 70 | 70 to 101 |
|---|---|---|---|---|---|
| Live heap (half of `go_memstats_next_gc_bytes`), MiB: median; most | 23; 25 | 28; 31 | 29; 33 | 29; 32 | 29; 31 |
| Anonymous resident memory | 35; 40 | 48; 63 | 59; 73 | 61; 79 | 60; 68 |
| Mapped files, with the database, at most | 22 | 25 | 28 | 28 | 28 |
| Database, at most | 2.1 | 5.5 | 7.8 | 7.9 | 8.0 |

It had at most 8,888 keys, 131 to 141 goroutines and no watcher. In a soak with faults, two members that never restarted had a live heap of 27 to 29 MiB and 57 to 64 MiB resident from 200 s to 800 s.
While that host then lacked CPU time they had 32 and up to 75, and the live heap returned to 29. The bound is in entries, so larger log batches raise it.
