# The baseline

Commit `1b69ea8c725c1b51f495732c164af0b49a966c93`, tagged `baseline`, is the first that runs the
main job end to end. Its defaults are the `peak` policy and configured link rates as capacity.

`wavelength bench scenarios/main_job.toml`, with seven real frame-size traces added to `[catalog]`,
`byte_scale` 1, 2 Mb/s titles and a 120 s window, on a 32-core EPYC virtual machine that was also
compiling and running other clusters (load average 40 to 110):

| Run | Commit | Top-rendition viewers | Violations | Decision p99 | Startup p99 | Seek p99 |
|---|---|---|---|---|---|---|
| 1 | `101c5ce` | 5,234 | 0 | 60.8 ms | 893 ms | 862 ms |
| 2 | `2b7a834` | 5,013 | 428 stalls | 1,442 ms | | |
| 3 | `1b69ea8` | 5,234 | 0 | 23.3 ms | 826 ms | 821 ms |

Run 2 had three needless takeovers within 30 s while the machine was most loaded. The cause was not
isolated. Run 3 had a higher CPU weight than the other work on the machine; runs 1 and 2 did not.
`nice` alone had done nothing, because the kernel's automatic scheduling groups weigh process
sessions, not processes.

## 0.1.1 against `d489dfe`

`main_job` for 60 s, alternately: `byte_scale` 1, `ideal`, no TLS, before start bursts. Every run carried 5,234 viewers with no violation. Each release ran on
its own testbed, and that of 0.1.1 has shared connections and unshaped acknowledgements.

| | `d489dfe` | 0.1.1 |
|---|---|---|
| Decision p99, ms | 26.4/26.1/27.9 | 7.2/8.5/8.6 |
| Startup p99, ms | 831/832/831 | 810/813/813 |
| Relay cores | 2.36/2.54/2.40 | 1.86/1.98/2.02 |
| Origin cores | 1.12/1.21/1.14 | 0.83/0.88/0.91 |
