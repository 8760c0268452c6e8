# A shard that was added again kept a share that shard 0 had reclaimed

- **Finder:** the model tester of the ledger.
- **Symptom:** After going from three shards to one and back to two, the shares of an origin summed to 1.5 for good, and a `cap` was never cleared.
- **Cause:** [Reclaimed shares](removed-shard-keeps-shares.md) are booked as a donation of the highest removed shard, so a lower one that returns has nothing to debit.
- **Fix:** If the shares of the present shards exceed the link, shard 0 books the excess back to that shard at once. Booking each removed shard's own balance
  would not suffice, because nobody knows the transfers between two removed shards.
- **Test:** `ShareDivisionTest.SharesSumToOneWhenTheLowerOfTwoRemovedShardsReturns`.
- **Cost:** The shares exceed the link until the first exchange of notices.
