# Tools for runs at the full size

**Problem.** The first run on 133 machines used ad-hoc scripts. The catalog kept all machines idle for minutes, a start time in the past turned the first
requests into a backlog, `check` did not finish, and the table of where the time goes had to be derived by hand. Each minute of such a run costs 8 core-hours.

## Running on hosts

| Question | Options | Choice |
|---|---|---|
| How hosts get commands | A driver with `ssh` only; an agent on each host; steps that are the same command on every host | Steps, which `run` calls through a remote shell. Some environments only run one command on all machines. Hosts exchange plain files over HTTP, never commands |
| The start time | Chosen by the caller; chosen by one host once all have reported and every link is measured | The second. A command can reach a host a minute late |
| Stale files of an earlier run | Delete them in `stop`; a label for each run | A label. Deleting races with hosts that still read them |
| Killing the leader | Ask at the fault's time; ask until 0.5 s before it | Before it. A standby with a late timer could have taken over already, and would die too |
| The catalog, 950 core-seconds | One 8-core host, 120 s by calculation; its 30 files on the relay and load hosts, about 15 s by calculation | In parts, with several builders for each file when there are more hosts than files |
| When `check` runs | While the controllers run; from a saved log | From a saved log, so that the next run can start, or all machines but one be returned |

The summaries are C++, and `bench`, `check` and `summarize` share them. `build-catalog --list` takes the cache's lock, so `prepare` waits for a build of the same catalog.

## The checker's speed

The input was a generated history of `full_size.toml`: the reservations of `plan`'s planner as log batches 4 ms apart, with 340 node records and 20 records of
14 shared links each second, and six events for each play. It has 540,161 plays, 204,646 concurrent viewers, 60,000 titles and 146 MB of log, and no fault.
`simulate` could not produce it: after 25 s of CPU time it had not reached 10 s of the scenario.

One run each, on virtual CPUs with about 10% steal, whose time compilers also used:

| Version | Cores | Elapsed, s | CPU time, s | Of that on one thread, s |
|---|---|---|---|---|
| The former ledger, with the new readers of files | 1 | 128 | 126 | Nearly all |
| Vectorized sums; only future samples; each schedule decoded once; paths and node lookups cached; titles loaded in parallel | 2 | 75 | 84 | Not measured |
| Reservations sampled in parallel, 512 at a time | 2; 3 | 76; 70 | 95; 93 | 41 |

The three versions wrote the same `report.json`, byte for byte. With lower link rates in the scenario, the first and the last both found 5,046 violations, and only two pairs
of descriptions with equal times changed their order. The first five changes were not timed singly. The last gains nothing on two busy cores, and was kept because it
takes a quarter of the CPU time off the main thread. For 8 cores, 41 + 52 / 8 gives 48 s for this history, or 31 s for 350,000 plays; that is a calculation.

What remains on one thread is memory traffic: a reservation changes 23 series of about 430 samples, 13 of them for the failure of its relay or origin.
Keeping only an upper bound of those 13, and building a series when its bound fails, would save that on a cluster with room but cost more on a full one. It was not tried.

## Rehearsals

On loopback, 32 addresses stood for hosts, with 43 nodes on 3 cores. With 612 viewers, a relay kill and a leader kill, all played and nothing was violated.

With 2,000 plays in the first second and 16 load processes, the cores were saturated and only 640 plays were admitted in 34 s. Handshakes took about 1.3 cores, so most were wasted.
The leader then did not answer its one query in 1 s, and was not killed. The script reported that, and now asks for 10 s and uses the last answer.

## Not done

- The load generator is no cheaper. A profile of 100 plays a second shows 1.8 ms for each TLS handshake, two thirds of it in libcrypto, and about 0.08 cores for 1,000 playing viewers.
  So a burst of 1,875 plays for each process takes it over 3 s. First compare `sent_to_connected` and `viewers/play-handshakes` in a burst at the full size.
- `simulate` and `plan` do not retry refused plays.
- Between hosts, no fault cuts the network or changes a link's rate.
