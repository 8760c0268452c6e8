# Queued plays took a standby's forwarding slots

- **Finder:** the model tester of the guards.
- **Symptom:** With 2,100 stock players in the queue, a standby refused admitted viewers' calls and takedowns.
- **Cause:** One limit covered all forwarded requests.
- **Fix:** Requests that may wait in the queue keep that limit of 2,048, and the others get 1,024 more.
- **Test:** `test_waiting_plays_do_not_block_the_calls_of_admitted_viewers`.
- **Cost:** Up to 1,024 more descriptors.
