# The checker took clock offsets for shares above 100%

- **Symptom:** a run of five shards on 128 machines had 137 violations, in which the shares of an origin summed to 101 to 102.3%.
- **Cause:** the checker merges the shards' logs by the times that their leaders wrote, and ignored `--max-clock-offset-ms` for this check. A credit follows its debit by an append, a notice and another shard's poll, so
  it seems to come first once the two clocks differ by about 30 ms. That run stated a bound of 60 ms. Its logs are gone, so the cause is inferred from the simulation below.
- **Evidence:** five shards, ten origins of 1 Gb/s, 100 plays a second for 40 s, `--max-steal 0.5`. The same logs were checked with the shards' times shifted evenly over a range:

| Range of the offsets, ms | 0 | 5 | 10 | 20 | 40 |
|---|---|---|---|---|---|
| Violations without a tolerance | 0 | 0 | 0 | 0 | 8; those listed were 101.3 to 102.7%, for 1 to 11 ms |
| With the range as the tolerance | 0 | 0 | 0 | 0 | 0 |

- **Fix:** each share counts with its least value within the stated offset. That offset is 0 in `bench` and in the simulation, where a credit that is 1 µs early is still a violation. A credit without a debit
  lasts, and so is found with any offset. A violation now states how long the excess lasted. The exchange is unchanged.
- **Tests:** `ShareTransferTest`.
