# A delayed call undid a later one that needed no change

- **Finder:** the model testers of clients' histories and of the clients
- **Symptom:** After resume 2 and then pause 1, the stream was paused. After a takeover, the same held for a locate.
- **Cause:** A pause or resume that changed nothing did not record its number, and a locate recorded it only in the leader's
  memory.
- **Fix:** Every such call records its number. If an earlier number is not yet superseded in the log, the stream's record is
  repeated as in a snapshot, and the reply waits for it. That needs no new record type and adds no event.
- **Test:** The first four tests of `tests/controller/core/call_order_test.cc`.
- **Cost:** One log append before the reply of an unchanged call that follows a gap in the numbers; not measured.
