# A stream that its restarted relay had lost was suspended for its lost cache fill

- **Finder:** a sweep of the simulation, seed 40002318.
- **Symptom:** A relay was killed and restarted, and no link dropped. A stream whose viewer had vanished before was logged as suspended by a capacity drop.
- **Cause:** The stream had read a cache fill, which the restart ended. `TryReplaceCacheFill` moved it to an origin again and again, also by force.
  The relay rejected each of those plans, because they keep the clock of a stream that it no longer had. After 3 s of that, the first round in which the origin's path was short suspended the stream.
  The fix for [seeks on an unmeasured path](seek-retries-unmeasured-path.md) only exposed it, by choosing another origin for another viewer's seek.
- **Fix:** A stream that its relay does not know needs no fill. Like a stream whose relay is down, it waits for its viewer's call or the vanish timeout. A real drop can still shed it.
- **Test:** `RestartedRelayTest.ALostFillDoesNotSuspendAStreamThatTheRelayHasLostToo`. The seed passes.
- **Cost:** None known; not measured. `PathRepair` still offers the relay one such plan every 0.7 s if it fits, which the relay rejects.
