# Test environments

**Problem.** The tests had only run on one large machine on which packages had been installed by hand.

| Environment | Finding | Change |
|---|---|---|
| A nearly full disk | The last quarter of the integration tests failed, starting with Chromium. Each cluster leaves 384 MB of etcd's preallocated logs, 18 GB a run, and pytest keeps three runs | The fixtures delete those logs. A run leaves 0.3 GB, including every node's log |
| Two busy cores | A 4 MiB page of the log never arrived. The read was repeated every 150 ms, and each duplicate slowed the others | Repetitions of a read back off |
| Two busy cores | Two drops of the black-box test failed at `byte_scale` 1 | [Slow links are measured precisely](slow-links.md), so the test runs at 1/4 |
| A minimal Debian 12 from `debootstrap`, with a clone from a git URL | `scripts/test` installed everything that it uses. Seven real-time tests failed while other work kept the load average near 100; the other 104 passed | None |
| Debian 12 under QEMU, with systemd | The package's units ran the documented one-machine cluster, played an ingested clip, and restarted a killed relay | None |
