# A small drop of a node's link is detected late (open)

- **Finder:** a model developer of the links.
- **Symptom:** A drop of under about 10% can take over 1 s to detect.
- **Cause:** Acknowledgements arrive in jumps, so on a slow link the error of one probe is near the size of the drop. The probe runs until its timeout, and a second must agree.
- **Test:** `EstimatorExceptionTest.ASmallDropOfASlowLink...`, an expected failure.
- **Cost:** None, as nothing changed.

We let the first probe set the limit. Each row is 40 runs of the model of a fully reserved link, whose media uses 70% of it, with a drop of 8%. Each sample of the counters lags by a random size up to the stated one;
[real jumps](../uneven-acknowledgements.md#causes) were about 50 KB.

| Link; lag | Detected after over 1 s; the slowest | With one probe |
|---|---|---|
| 40 Mb/s; 32 KiB | 0; 1.00 s | The same |
| 40 Mb/s; 64 KiB | 40; 2.84 s | 10; 2.30 s |
| 40 Mb/s; 128 KiB | 40; none within 5 s | 40; 2.16 s |
| 130 Mb/s; 64 KiB | 16; 1.34 s | The same |
| 130 Mb/s; 128 KiB | 40; 4.89 s | The same |

A longer run of the third row still had the former `limit` and `measured` after 30 s. We have not looked for that with real processes.

The change was not kept. It meets the bound in none of the late rows, and an outage of 250 ms then lowers the limit (`LinkEstimatorTest.AShortOutageIsNotADrop`).
