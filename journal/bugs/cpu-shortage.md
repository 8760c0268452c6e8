# Lack of CPU time: plays without a reply, late failovers and false drops

- **Finder:** models' runs on busy machines.
- **Fix:** None; these are open.
- **Test:** `test_cpu_shortage.py`, whose three tests are expected to fail.

The runs are `saturated.toml` on `rural` with 1,000 plays in 5 s, `byte_scale` 1/16, commit `a35f4fe`, beside other work on the machine. Each figure is one run.

## Plays without a reply, and late calls

The cluster and its load need over 3 cores. With fewer, a call times out after 2 s, and its hedge and retry cost further handshakes.

| Cores | Variant | `no_reply`, of about 1,200 plays |
|---|---|---|
| 8 | Unchanged | 0 |
| 3 | Unchanged | 1,053; 1,044; 955 |
| 3 | The load generator's handshakes at normal priority | 1,068; 982 |
| 3 | An attempt timeout of 5 s (reverted) | 876; 928 |
| 2, and 1 for the load generator | | 220, and 116 `overloaded` |
| 3, and 2 for the load generator | | 661 |

No variant removed them. In the test, controllers that run for 2 ms in each 0.4 s leave 25 plays unanswered, and a failover takes 9.4 s.

## False drops

On `ideal`, two runs beside busy loops had 39 and 400 stalls, and no false drop. On `rural` with 3 cores, four of the first five runs had one; in the three
that were read, path probes had limited the origins' uplink. With the testbed's delay lines on cores of their own, none of four runs had one, but they admitted only 65 to 143 viewers.
So we infer that those probes measured a delay line that lacked CPU time.

The test shows a second cause, which is the product's. When origins and relays run for 4 ms in each 0.2 s, late delivery limits the uplink to 6 Mb/s of 232.
We tried to report no late path from a relay whose own sample is over 50 ms late. No limit was logged then, but streams were still changed for a drop, and two runs had
115 stalls each, against 23 and 43 without it. Those limits shed load that the nodes cannot carry, so the change was reverted.

## A drop just after a ramp

[A drop 2 s after a ramp of 7,000 viewers](../plan-options.md#a-declared-link-that-drops-from-10-to-6-gbs) had taken 4.12 s to clear on 8 cores, with 29 stalls. On 32 idle cores, `ddaae1a` detected it after 0.34 and
0.51 s and cleared it after 0.92 and 1.18 s, with 5,784 and 5,759 admitted viewers and no violation. Both the code and the cores differ from the first run. In the test, nodes that run for a fifth of the time
clear such a drop after 3.1 s.
