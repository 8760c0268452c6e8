# A delayed numbered DELETE ended the stream of a later play

- **Finder:** the model tester of clients' histories.
- **Symptom:** After play 1, `DELETE` 2, play 3 with the same `Idempotency-Key` and locate 4, an attempt of `DELETE` 2 ended the playing stream. It had to be the first to arrive, or over 9 s late.
- **Cause:** A stop's number was compared only with the stops of the last 9 s, not with the stream's calls. A play that found its stream did not record its number.
- **Fix:** A stop with a lower number than the stream's last call gets 204 and changes nothing. A play that finds its stream logs a new number before its reply.
- **Test:** `DelayedStopTest`, with and without a takeover.
- **Cost:** Such a play waits for one write to the store; not measured. A client that restarts its numbers on an existing stream cannot stop it with a lower one; the stream is released 9 s after its last call and connection.
