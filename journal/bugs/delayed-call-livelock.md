# A call that a standby had delayed was never executed

- **Finder:** the model reviewer of the design
- **Symptom:** With a slow store, a delayed `DELETE` got no reply, and its stream was never released.
- **Cause:** Each execution of the call recorded the contact again, ended the logged silence, and waited for an append.
- **Fix:** The contact is recorded once, when the call arrives. That change preceded this entry; the reviewer's script passes
  with it.
- **Test:** `LongDelayedCallIsAnsweredWithASlowStore` in `tests/controller/core/call_order_test.cc`. It was written after the
  fix, and was not run on 0.2.0.
- **Cost:** None known.
