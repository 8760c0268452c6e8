# Relays and origins of 0.2.0 and of this release refused each other

- **Finder:** the model testers of the upgrade and of the data path
- **Symptom:** In a rolling upgrade, every uncached stream stalled in either order, and origins of 0.2.0 could not copy from
  upgraded ones.
- **Cause:** Read tokens were sent and demanded whenever the secret was not flat. That identifies 0.1.1, but 0.2.0 has key
  trees and no tokens. The upgrade test ran only from 0.1.1.
- **Fix:** A node states in its hello that it uses tokens. A relay sends one only to such an origin. While a node without
  them is connected to a leader, origins permit reads without a token. A revoked node cannot stay connected, so it cannot
  hold that open. `ingest` of 0.2.0 stays refused: its one upload token is known to every origin, and accepting it would let
  any origin overwrite the others' files.
- **Test:** `tests/origin/origin_server_test.cc`, `tests/controller/driver/read_token_issuer_test.cc`, and
  `test_rolling_upgrade.py` with `WAVELENGTH_PREVIOUS_EXECUTABLE`.
- **Cost:** Until the last node is upgraded, a revoked origin can read as it could in 0.2.0. Two new message fields. `ingest`
  must be upgraded before the origins.
- **A second find:** a model tester of the fix upgraded the origins before the controllers. A leader of 0.2.0 sends neither
  tokens nor the flag, so every viewer stalled. A leader now sends each origin its own token, and an origin whose leader has not
  done so permits reads without one.
