# Delay and loss in the testbed

## Problem

Release 0.1.1 passed every local test, and 75 of 544 viewers stalled on separate machines with a 60 ms round
trip and 0.5% loss. The testbed had no delay, no loss and no TLS; its viewers shared warm connections, and its control
traffic bypassed the shapers. The test kernel has no `netem`.

## Design

Only the chosen options were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to delay | A thread that reads a TUN device and writes each packet later | A TCP proxy ends the connection, so the relay would see neither the round trip nor the loss. `NFQUEUE` needs another library |
| How to lose | For each segment, by splitting an offloaded packet around the lost ones | A random drop in nftables loses up to 45 segments at once, which is another loss model. Segmenting everything costs a system call for each 1,500 bytes |
| Shared links | A veth pair inside the router for each link, chained by routing rules | One `htb` tree cannot express links that overlap without nesting |
| TLS | The host directories that `init` writes | One certificate for all nodes would not test the credentials of each role |

Three settings of the old testbed favored the product: the bypass of control traffic and acknowledgements, small offload
packets, and an initial window of 32 to 96 packets. At `byte_scale` 1 all three are gone. A `tbf` with no effective rate limit
segments large packets inside the shaper, as a network card does. Scaled runs keep the bypass, because `byte_scale` does
not shrink control messages.

## What went wrong

The first run had 196 stalls and a median decision of 1.3 s, far worse than real machines. The first guess was a checksum error
in split packets; the kernel counted none. The host was taking 40 to 50% of the CPU time, and the delay line ran up to 209 ms late.
The report now has `max_delay_line_lateness_ms`, and every figure here is from a virtual machine that ran nothing else.

Each line then had one thread for each Gb/s, which was too few. A write to a TUN device runs the whole receive path, and slow
links have 1,500-byte packets. On one slow machine a `rural` run was 132 ms late, the cluster took that for a drop, and 170 stalls followed.
So the product did not tolerate that run; [deliberate jumps](startup-stalls.md#delay-jumps) were measured later. With a thread for each 300 Mb/s the same seed had none there in a shorter run.

| `rural`, 900 Mb/s of relays, seed 11, 50 s, one run on each of four machines; CUBIC, BBR | One thread | Three |
|---|---|---|
| Worst lateness, ms | 49, 51 | 21, 17 |
| Decision p50, ms | 349, 321 | 272, 270 |
| Fewest at the top rendition | 262, 247 | 285, 281 |

With one thread, the code of 0.1.1 had 124 stalls among 455 admitted viewers in `scenarios/rural.toml`, so the testbed sees
the defect.

## Against separate machines

Commit `45c1225`, `scenarios/rural.toml` for 100 s with real traces, `byte_scale` 1, TLS, CUBIC as the hosts' default, one run each.
The 15 virtual machines had routes with an MTU of 1,500 bytes. Their links were not shaped, so the configured rates limited admission and no queue
formed. The testbed's lines still had one thread each.

| | Testbed | Separate machines |
|---|---|---|
| Admitted; refused | 1,004; 708 | 1,014; 703 |
| Fewest at the top rendition | 267 | 265 |
| Stalls; streams shed | 0; 0 | 0; 0 |
| Decision p50, p99, ms | 303, 705 | 249, 572 |
| Startup p50, p99, ms | 1,441, 2,142 | 1,274, 1,876 |
| Seek p50, p99, ms | 1,714, 2,285 | 1,380, 2,658 |
| Goodput of the relays' egress played | 58% | 59% |

After that load, a 60 s H.264 file was ingested over the lossy path. `wavelength play` started in 1.58 s and wrote all 1,500 frames,
and the viewer page started in 1.89 s and played for 49 s; neither stalled. `check` counted those two streams as
`unrecorded_change`, because the scenario's catalog lacks that title. It found nothing else.

The same machines then ran `regional` at commit `c7fcd69`, with an undeclared cap between the origins' and the relays' sites that fell from
500 to 300 Mb/s under 179 viewers. The drop was detected in 0.65 s and cleared in 0.73 s, with no violation, and `status` named
`site-0/uplink`. Two things were wrong. Before the drop, no new viewer started for about 15 s while the link was about half full; the cause was not
traced. And once the load had ended, the link's limit read 355 Mb/s; that cap lets short bursts pass.

## A second check on separate machines

15 virtual machines with an MTU of 1,500 bytes, TLS, CUBIC as the hosts' default, real traces, `byte_scale` 1, one run each. In the drops,
on `regional`, a cap between the origins' and the relays' sites fell from 500 to 300 Mb/s for 12 s, under about 320 streams. Plain TCP
carried 487 Mb/s through the first cap; the checker assumes 478.

| Run | Commit | Admitted | Stalls | Detected; cleared, s | Full quality after the recovery, s | Other findings of `check` |
|---|---|---|---|---|---|---|
| Declared link | `f3ea508` | 358 | 0 | 0.66; 0.83 | 46 | 356 admissions "not in the log" |
| Undeclared link | `f3ea508` | 364 | 0 | Limit lowered after 0.72 | 47 | After the recovery, 480.5 Mb/s reserved for 4 s |
| Undeclared link | `98a3e1a` | 385 | 0 | 0.65; 0.86 | 32 | None |
| `rural.toml`, 100 s | `98a3e1a` | 1,016 | 0 | | | None |

The first run was checked with `--max-clock-offset-ms 30`. The controllers' clocks were then found to be 44 to 81 ms ahead of two load machines'. The others
were checked with 120. The first could not be checked again, because its controllers had stopped.

The second run's limit rose to 512 Mb/s after the recovery, 5% above the truth, and it inferred four links that do not exist. The cap gives each origin its own
queue and lets bursts pass. The third run has the probes that count only the bytes that they sent themselves. Its limit also read too high for 16 s (519 Mb/s), but
nothing was overbooked. The 15 s without an admission did not recur.

From 30 to 45 s, the three drop runs played 78%, 82% and 79% of the link's goodput.

On `rural`, decisions took 251 ms at the median and 551 ms at p99, and startups 1,298 and 1,896 ms.
