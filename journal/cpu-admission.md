# Admission by CPU load

**Problem.** Admission counted links and buffers, but not CPU time. `evening_peak.toml` and
`full_bit_rate.toml` therefore saturated a 32-core machine, stalled tens of thousands of streams, and
did not recover. Each figure below is from one run on that machine, with 2,000 titles unless stated,
while other work used 5 to 20 of its cores.

## The signal

A node reports one number with each acknowledgement. Above `max_cpu_load`, the planner closes the
node's egress to admissions, at first for 1.5 s. The loop is
stable without tuning, because a starting stream costs several times as much as a steady one: the
load falls as soon as admissions stop. Refused requests are not queued, since a queue would start
them all at once.

| Signal and limit | Run | Result |
|---|---|---|
| Time in which the busiest worker runs or waits for a CPU, 0.5 | `full_bit_rate` | No violation, but it stopped at 17,412 viewers and 15 cores |
| | First 60 s of `evening_peak` | No violation, 83,839 viewers |
| The same, 0.7 | First 100 s of `evening_peak` | The machine was saturated for a minute with only 1,495 such refusals; 90,777 stalls |
| | About 600 viewers and 8 busy loops on two contended cores | 56 refusals, and no stall |
| Utilization of the busiest worker or of the machine, 0.8 (chosen) | First 115 s of `evening_peak`, with its four faults | No violation, 61,984 viewers, 109,782 such refusals, 4 to 7 idle cores |

We expected a worker's waiting time to show a saturated machine. It does not: the scheduler is fair,
so 300 relay workers that each need 3% of a core waited 1.4 ms at a time, while the busier load
processes waited 3 to 5 ms and fell behind. And a worker with many short wakeups waits for half of its
time on a machine that is healthy. Utilization has neither fault.

No signal distinguishes a small cluster on a busy machine from a large one that saturates it. The
stream count does, so a shard with fewer than 2,000 streams ignores the load.

## Refusals beside idle CPUs

In a full-size run, 15,259 plays got `no_cpu_time` on 3-core hosts that were 40% idle, with 14 to 41% steal. Reading the code showed four faults beside
the choice of relays. Their shares of those refusals were not measured. The figures are computed from the formulas, and unit tests check the new behavior.

| Fault | Before | Now |
|---|---|---|
| The machine's utilization was one less the idle share of the elapsed time, so steal counted as load. It is now the busy share of the time that the CPUs ran or idled | 40% busy, 41% stolen and 19% idle gave 0.81 | 0.68. Without idle time it is still 1 |
| One average over 0.5 s. It is now the lesser of that and one over 1.5 s | A burst closed a half busy node after 0.46 s | After 1.4 s, and an idle node after 2.4 s |
| A closure lasted 1.5 s past the last high report | From saturation to a load of 0.6, 1.85 s | 0.35 s, and the next report |
| A backup could not enlarge the spare of a closed node | Two busy origins of a title's three refused its plays | They are backups. A backup takes no CPU time until a failover |

The risk was that a slower signal lets a ramp overshoot. `bench` with 70 plays a second of 3 Mb/s titles saturates 4 cores: `byte_scale` 1, TLS, no delay,
`measure_capacity = false`, `min_streams_for_cpu_limit = 200`, an `-O1` build, and a host with steal and compilers at the lowest priority. The runs alternated.

| Version | Admitted of about 3,500 | Fewest playing in the second half | Stalls |
|---|---|---|---|
| Before | 1,928; 1,965 | 1,426; 1,209 | 0; 0 |
| All four changes | 2,216; 2,095 | 1,592; 1,583 | 0; 0 |

Four runs with 200 plays a second at `byte_scale` 1/16 had no stall either, but the load generator's handshakes limited them.

### A backlog of plays

Starts cost more than steady streams, so a backlog saturates CPUs that can carry all of its streams. The client library now repeats a play that gets
`no_cpu_time` for 30 s, with the backoff of a shed play. Each row is one run of 9,000 plays within 0.5 s on 4 cores, without TLS, at `byte_scale` 1/64.

| Client | Admitted | Stalls |
|---|---|---|
| The refusal is final | 3,643 | 0 |
| It repeats the play | 8,940 within 20 s | 0 |

Neither run had a takeover, a rollback or a `node_unavailable`. The cost is that a lasting shortage is reported 30 s later, after about ten attempts that the
leader plans and logs. The saturating ramp above then admitted 2,298 viewers without a stall.

### Still open

A worker's utilization counts the time stolen from it as idle, so one saturated worker on a host with idle cores and over 20% steal does not close its node.
A relay's handshakes for plays count as load if they last for seconds, although shedding them would free that time.

## Recovery

To provoke an overload, all processes of the 340-node cluster were confined to 6 cores for 5 s, at
40,000 viewers and 2,000 plays a second. Nearly every stream stalled.

| Version | After the cores returned |
|---|---|
| Before | 202 viewers played 18 s later |
| One source address for each load process | Nearly all stalls ended within 15 s; 48,636 played 18 s later |
| + client retries slow to 1 s once a call is 3 s old | Within 12 s, but 1,267 streams were released as vanished, against 21. Removed |

We had blamed failovers to equally slow relays. They were only 10,667 of about 100,000 new plans in
the second run, so the failover rule is unchanged. What sustained the overload was the testbed: all
viewers shared one address, and the load processes spent 96% of their time in `connect`, searching for
a free port to the controller.

Not built: suspending streams when a node loses CPU time for good. Its viewers stall or fail over.

## Page faults

In this virtual machine the first touch of 2 MiB takes 8 ms as one huge page, and up to 670 ms as small
pages. During a ramp at `byte_scale` 1, relay workers used 11 cores for about 7,000 viewers and stalled
them; later they carried 7,700 with 3.4.

| Version | During the ramp |
|---|---|
| A thread populates the pool ahead of its use | Workers use 4.2 cores and that thread 1 to 7, depending on the host. Runs with 6 or more still had stalls |
| + `bench` sets `preallocated_buffer` to 1.5 s of the expected traffic | Under 0.15 cores for page faults. The cluster takes 9 to 41 s to start, instead of 4 |
