# A drop during a failure can be detected after more than 1 s

- **Finder:** a model's review of the documents.
- **Symptom:** P3 allows 1 s for the detection and 2 s for the clearing. During another failure, the stated bounds are 1.5 or 2 s longer.
- **Experiment:** The only origin lost 40% in the simulation, and a node failed 0.2 to 0.44 s later, around the time of the drop's record. No run had a stall.

| Failure | Runs | Latest detection | Latest clearing |
|---|---|---|---|
| The leader is killed, `regional` | 5 | 0.44 s | 0.48 s |
| The leader loses power, `regional` and `rural` | 27 | 1.12 s | 1.20 s |
| The store's leader loses power, `regional` and `rural` | 15 | 0.97 s | 0.97 s |
| A relay loses power, `regional` and `rural` | 15 | 0.46 s | 0.81 s |

- **Cause:** A drop counts as detected when it is logged, and P7 forbids a change before its record. A leader that falls silent just before that record adds its takeover, about 0.7 s, to the probe's 0.2 to 0.5 s.
- **Not fixed:** A probe may take up to 1 s by itself, so no positive takeover time keeps the bound for every drop. A shorter silence timeout only narrows the interval: of 16 seeds on `rural`, 2 were late with 600 ms (at most 1.12 s), and none
  with 450 ms (0.95 s) or 300 ms (0.82 s). It was not kept, because the scenario's probe is fast, and a shorter timeout deposes leaders that are merely slow. The runs do not cover shared links or large shards, so the stated bounds stay.
- **Test:** `test_a_drop_during_a_takeover_is_detected_within_one_second` is expected to fail.
