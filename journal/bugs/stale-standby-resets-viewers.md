# A resumed standby's outdated revocation reset a healthy relay's viewers

- **Finder:** the model tester of the second fixes
- **Symptom:** A standby that was paused during `revoke --undo` made the relay drop all its streams when it resumed, in 5 of
  9 rounds.
- **Cause:** A relay had just been made to obey a standby's revocation, for when it is cut off from the leader. A resumed
  standby sends one before it has read the undo.
- **Fix:** A leader sends no command to a revoked node. So a node ignores a standby's revocation while its leader's commands
  arrive. The standby repeats a true one at each reconnection.
- **Test:** `tests/node/stale_revocation_test.cc`.
- **Cost:** A relay that is revoked just as it loses its leader keeps its streams until its next attempt to reconnect.
