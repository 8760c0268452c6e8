# Upgrading from 0.1.1 under load

`test_rolling_upgrade.py` starts 11 nodes of `ea8e9d9` with TLS, and replaces them one at a time while 150 or more clients of that release play, seek and pause.
It needs `WAVELENGTH_PREVIOUS_EXECUTABLE`. Building that release in CI would take minutes, so by default a build replaces itself.

| Run, at `byte_scale` 1/16 | Result |
|---|---|
| Two on saturated cores | Stalls of up to 4.9 s during the relays' drains. A moved client took 0.8 to 2.9 s to connect again |
| The same cores, with no program of 0.1.1 | No violation |
| Idle cores, and no OpenSSL configuration file (`5e33c40`) | No violation in 580 drain moves |

The host's OpenSSL configuration sets its own key exchange groups, which 0.1.1 follows, and one load process does all handshakes. We infer that it
lacked CPU time; the last run changed both conditions at once.
