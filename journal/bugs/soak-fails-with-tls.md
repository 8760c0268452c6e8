# The soak could not read a cluster with TLS

- **Finder:** a model's run of `benchmarks/soak --network regional`
- **Symptom:** After its 30 minutes, it ended with `StopIteration`. No sample had the ledger, the heap or the relay's pool.
- **Cause:** It asked the nodes over plain HTTP, and every named network profile uses TLS.
- **Fix:** It uses HTTPS and the cluster's CA if the configuration has one.
- **Test:** `test_benchmark_samples.py`.
- **Cost:** None.
