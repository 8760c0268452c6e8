# A pause of 0.7 s put a healthy relay into quarantine

- **Finder:** seed 4016004 of the simulation.
- **Symptom:** Two viewers were moved off a relay 3.3 s after its pause, which counts as a failover of 3.9 s (P5). The relay had served them in between.
- **Cause:** Reports of timeouts were ignored only after the relay had become unreachable. On `rural` its acknowledgement timeout is longer than a pause that makes
  some clients time out. Their reports then started a quarantine, which moved all other viewers too, as the spare allowed.
- **Fix:** The leader also ignores such reports for 1.5 s after a gap of 0.5 s in the relay's messages. That is the shortest pause that can make a client time out.
- **Test:** `PausedRelayTest`.
- **Cost:** After such a gap, which a lost packet can also cause, a due quarantine can begin 1.5 s later. Each viewer that reports still fails over at once.
