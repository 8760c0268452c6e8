# Padding that an origin pushed into full relays

**Problem.** Seven of 54 runs of the drop matrix's ten-relay cases stalled 6 to 9 s into their ramp, before any fault. Those ramps need
8.6 cores and the machines had 8, so we had blamed the machines. But in different runs the stalls began on the same two relays.

An origin that lacks CPU time passes its probe late, and a late probe divided its padding among all peers, six of them relays.
Each origin's link was 15 times a relay's ingress. The two relays that both origins had selected received 21 to 26 Mb/s of padding and 9 to 14 Mb/s of
media on a link of 35. Their queues also counted as evidence against the origin, whose limit once fell by 38%.

`ingress10_drop` without its drop, 14 s, `byte_scale` 1/16. Each of ten 8-core virtual machines ran each variant once, half of them on `rural`
and half on `regional`.

| Variant | Runs with stalls | Runs that shed streams |
|---|---|---|
| Unchanged | 1 | 3 |
| A relay gets padding only while every origin is behind, and it is not (chosen) | 0 | 0 |
| A relay gets none while an origin responds | 1 | 1 |
| etcd with `GOMAXPROCS=2` | 1 | 2 |
| The load generator's play handshakes with `SCHED_IDLE` | 4 | 5 |
| The chosen rule with both of those | 0 | 0 |
| No padding to relays, with `GOMAXPROCS=1` | 0 | 0 |

The stricter rule would also stop admissions on a healthy link whose only origin peer is slow.

We first suspected that the handshake thread, at nice 19, held locks that the media thread needed. On 6 cores the media thread was as late without
that priority. Delay lines with `SCHED_FIFO` were under 9 ms late there instead of 40 to 55, but the viewers were then 0.7 to 2.5 s late.

## The matrices before and after

Seed 7, `profile`, `byte_scale` 1/16, without the `steady` and `full_size` cases, one run at a time on virtual machines of 4 or 8 cores. Many other
changes landed between the two commits, and the second pass gave 8 cores to more of the cases.

| Cases with a violation | `53cc327`: `regional`; `rural` | `81236a3` |
|---|---|---|
| Drop matrix, of 104 | 7; 7 | 4; 3 |
| Fault matrix, of 36 | 0; 2 | 0; 0 |

All seven remaining cases had only stalls. Six have ten relays and stalled before their fault, with load processes 0.46 to 1.07 s late. The seventh stalled 61 s after
its link had recovered, while its delay lines were up to 79 ms late. Each ran once more on 12 quiet cores, where six had no violation.
In `egress10_drop_1024k` on `rural`, one viewer stalled for 0.15 s, 1.9 s after the drop. That one is the product's.
