# A relay resets a viewer before its response's header

- **Trigger:** A relay accepts a media request and resets it in the same step, as when all of the title's origins have just restarted.
- **Effect:** The viewer got no header, so a play through that relay lost its reply. `test_every_credential_is_replaced_while_a_stream_plays` failed in 2 of 6 runs.
- **Cause:** The header [waits for the first write of the body](../data-path-wakeups.md), and a reset discarded it.
- **Fix:** A connection writes a deferred header before it closes. That test then passed 15 of 15 runs, unchanged.
- **Test:** `ViewerConnectionTest.TheHeaderPrecedesAResetBeforeTheFirstWrite`.
