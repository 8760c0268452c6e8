# A controller kept the connections of departed viewers for 3 hours

- **Finder:** a model's run of `benchmarks/soak --network regional`
- **Symptom:** Controller 0's descriptors had medians of 856, 950 and 1,018 at a level load, and 379 remained without any viewer, against 79 at the start.
  After a 2-minute soak with only controller faults, one controller had 54 established connections that the viewers no longer had.
- **Cause:** A viewer's connection has an idle timeout of 3 hours, and only the client sent keepalive probes. A client resets a connection whose call
  times out. If a partition loses that reset, or the host vanishes, the controller never learns of it.
- **Fix:** The controller sends the same probes on such a connection, and so closes it within 65 s.
- **Test:** `test_half_open_connections.py` checks the kernel's timer, since the timeout is too long for a test. With the fix, that short soak ended with 86 and 75 descriptors, instead of 76 and 139.
- **Cost:** At most one probe and its answer for each idle viewer in 50 s. A viewer that is offline for over 65 s needs a new handshake.
