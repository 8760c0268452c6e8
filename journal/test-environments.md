# Test environments

**Problem.** The tests had only run on one large machine on which packages had been installed by hand.

| Environment | Finding | Change |
|---|---|---|
| A nearly full disk | The last quarter of the integration tests failed, starting with Chromium. Each cluster leaves 384 MB of etcd's preallocated logs, 18 GB a run, and pytest keeps three runs | The fixtures delete those logs. A run leaves 0.3 GB, including every node's log |
| Two busy cores | A 4 MiB page of the log never arrived. The read was repeated every 150 ms, and each duplicate slowed the others | Repetitions of a read back off |
| Two busy cores | Two drops of the black-box test failed at `byte_scale` 1 | [Slow links are measured precisely](slow-links.md), so the test runs at 1/4 |
| A minimal Debian 12 from `debootstrap`, with a clone from a git URL | `scripts/test` installed everything that it uses. Seven real-time tests failed while other work kept the load average near 100; the other 104 passed | None |
| Debian 12 under QEMU, with systemd | The package's units ran the documented one-machine cluster, played an ingested clip, and restarted a killed relay | None |

## A host that withholds CPU time

`test_capacity.py` requires that only the dropped link changes its limit. On a virtual machine with up to 46% of steal time, other limits fell by 4 to 12%. We
suspected the smaller probe headroom or the start bursts. Eight such tests at a time, alternately, had 2, 1 and 4 failures on `0710701`, and 5, 5 and 0 on `9b641e1`.
So the failures are older than both. A software shaper [lost the time](bugs/shaper-loses-late-time.md) in which its core was not running.

The fault matrix on `rural` at `b2024b1` ran on the same machine, whose steal time was 4 to 21% when sampled. With seven cases at a time, the load generators were 0.3 to 6.4 s late in all
but one case, and most cases had violations before their fault. With three at a time, 32 of 36 had none. In each of the others, a relay lowered the limit of a link that had not dropped.

| Case | Violations | The delay line's lateness |
|---|---|---|
| `origin_restart_old`, `origin_restart_empty`, which ran together | 233 and 1, beginning with stalls 6 to 7 s before the fault | 153 and 172 ms |
| `controller_without_relays` | Two stalls of up to 0.6 s | 34 ms |
| `origin_isolate` | One failover of 3.17 s, without a stall | 11 ms |

The last two may be faults of the product. On `81236a3`, with one case on each machine, all 36 had passed.
