# A stock player whose address changed could not continue its stream

- **Finder:** the model tester of the clients.
- **Symptom:** With regions that have `subnets`, a reconnection with its cookie got 410 from another shard's subnet, and 400 from no region's.
- **Cause:** Every request went to the shard that a new play from its address would use.
- **Fix:** A request with a cookie that starts past byte 0 goes to the shard of the cookie's stream, and needs no region. It still needs its viewer token.
  A request for byte 0 can become a play, so its address still selects the shard; in another shard it starts a new stream.
- **Test:** `test_player_address_change.py`.
- **Cost:** One more check of the cookie; not measured. While controllers of 0.2.0 remain, such a reconnection can still fail, also with 503.
