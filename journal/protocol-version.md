# One protocol version instead of mixed releases

**Problem.** Fifty lines in 41 files of `src/` had a branch for nodes of 0.1.1 or 0.2.0, and CI ran no old executable against any of them. One was
a security hole by design: a single node without read tokens turned the token check off for the whole cluster. `54a7374` is the last commit with them.

| Where to state the version | Result |
|---|---|
| A field of `NodeHello`, and a byte of the read preamble | Rejected. A controller of 0.3.0 ignores the field, so it would log the new node and plan streams on it. Probes would need a third check |
| The authentication challenge, which starts every control, read and probe connection | Chosen. One check at each end. 0.3.0 already compares the challenge's first four bytes, so it refuses too |

With the executable of 0.3.0 (`WAVELENGTH_PREVIOUS_EXECUTABLE`, `test_rolling_upgrade.py`):

- An upgraded relay and an upgraded controller each log "the peer uses protocol version 1 (release 0.3.0 or earlier), and this node version 2".
- An old node logs "the peer does not use the node protocol WLN1". An old *server* logs nothing.
- A stream that 0.3.0 admitted plays at the same URL after the whole-cluster restart.

**Kept, although it looked like code for old nodes.**

| What | Why |
|---|---|
| `NodeHello.probes_paths`, in the controller only | It is the node's own `measure_capacity`, which differs during a rolling restart that changes the setting. By reading, a controller would otherwise wait for probes that such a node never answers |
| A hello without `configured_egress_bps`, and a log summary without a time | Stored logs have them |
| `sequence` as a query parameter | The API documents it |

**Not covered.** Controllers forward HTTP requests to each other without a version check, so the upgrade stops all of them first.
