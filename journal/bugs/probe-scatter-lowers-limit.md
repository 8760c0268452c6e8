# On `rural`, a full shared link sheds load without a drop

- **Finder:** a model's runs of [the drop matrix](../final-matrices.md#what-the-fixes-cost).
- **Symptom:** `declared_burst`, `declared_ramp` and `undeclared_burst` downgrade streams for a capacity drop, although no link drops.
- **Fix:** For the second cause. Once two long probes have carried a limit, only three in a row under its usable rate correct it. Each low one starts the next at once.
- **Cost:** The correction of a confirmed limit takes two more probes, about 0.7 s. Meanwhile the link is overcommitted by at most 2%, because a larger drop makes it a suspect.
- **Test:** `ProbeScatterTest`, for the second cause. `test_cpu_shortage.py` has false drops for lack of CPU time.

With `--simulate`, none of 30 runs (seeds 1 to 10) had such a change, and three missed the played fraction, by at most 0.2 points. Nor did 16 simulated runs with repeated pauses of 30 to 200 ms of all origins or all relays.
The real runs had 3 cores of a machine with a load average of about 200, so they overstate what an idle machine shows. The logs of the first report were not kept.

| Case | Changes for a drop | Played | `max_delay_line_lateness_ms` |
|---|---|---|---|
| `declared_burst` | 0 | 84.7% | 43 |
| `declared_ramp` | 99 | 83.4% | 65 |
| `undeclared_burst` | 63; 13 | 79.1; 83.5% | 30; 53 |
| `declared_burst` and `undeclared_burst` on the same 3 cores | 11, with one stall in the burst; 129 | 35; 55% | 75; 118 |

So `declared_burst` misses its 85% without any such change too.

## Causes

1. **The testbed's link slows down.** Long probes carried 24 to 84% of the link behind a standing queue, and the limit followed. The two clusters on the same cores had that in the same second. With the launcher, which runs the delay lines, stopped
   for 90 ms in each 100 ms for 3 s, two short runs had 58 and 125 changes. With all origins and relays stopped instead, or nothing, two runs each had none. A node cannot tell a late delay line from a drop.
2. **One or two long probes move a limit, and they scatter.** Behind the queue of a full link of 59.8 Mb/s, most carried 57 to 63, and single ones 45 or 70. An undeclared link always has a lowered limit, so
   [the correction of a high limit](high-estimate-explains-its-queue.md), which is new in 0.3.0, always applies to it. Its limit fell by 4 to 9% several times a minute in the worst run, and rose again after 5 to 45 s. We did not separate
   the scatter that TCP causes from that of the busy machine.
3. Two of the 99 changes had no lower limit, and were logged in one batch with a seek. We infer that they [made room for its floor](../../docs/admission.md#the-order-of-the-log), which is logged with the same cause.

## Attempts

We skipped the correction once a probe had proven 97% of the limit since its last decrease. Two runs of `undeclared_burst` then had 164 and 21 changes. Each suspicion of a drop discards that proof, and short probes
raise one every few seconds; the largest decrease did not come from the correction. The change was reverted. A new limit must not wait for more probes, or a real drop would again be uncleared for over 2 s.

We then logged the 268 long probes of two real runs of `undeclared_burst`, at a load average of over 200, with a rule of two low probes in a row. Applied to those results and limits, the former rule would have lowered the limit
23 times, the rule of two 3 times, and the rule of three never. The runs had 2 and 298 changes. The second had one limit 31% too low, after probes of 86, 129 and 71%, which is the first cause.

Two real runs with the rule of three, at a load average of 190, still had 207 and 193 changes. Their limits fell by 11 to 21% four times, which the correction cannot do, so the detection of drops caused those; we infer the first cause.
One smaller decrease, from 62.6 to 58.0 Mb/s, corrected a limit above the link's rate. No run on an idle machine has checked the fix.

## A limit that is not yet confirmed (open)

One long probe that carries 920 Mb/s of a link of 1,000 still lowers a new limit from 965 to 888; see the expected failure `PathExceptionTest.OneLowProbeKeepsAnUnconfirmedLimit`. Two probes cannot tell whether the first was too high
or the second too low.

We applied the rule of three probes to unconfirmed limits too. That test then passes, and the three that require the prompt correction of a high limit fail. In 200 simulated runs of `small_backbone_drop.toml` on `rural`, the longest
overcommitment rose from 1.01 to 1.51 s, and the changes for the drop fell only from 986 to 974. It was not kept: real probes are inflated more often than simulated ones, and the bound is 2 s.
