# The log on etcd: fence, failover and latency

## The fence

A head key with the last sequence number needs two puts for each batch. Requiring that key N - 1
exists and key N does not needs one. It survives trimming, because a trim deletes only a prefix, and
it makes the append idempotent, because the failure branch reads key N back.

## Failover

A follower forwards a write to a dead leader and then neither answers nor fails for seconds, and a
paused member accepts connections. A short timeout for each attempt would never finish on a slow disk.
So attempts overlap: one more every 150 ms, and the first reply wins. The election timeout is 400 ms.

With requests arriving in `bench`, the longest admission outage was 0.63 s over five kills of etcd's
leader, and 0.76 s over five pauses. The target is 1.5 s.

## Latency

The floor is one `fdatasync` on two members and etcd's own request path. Our client uses 0.26 ms of CPU
for a 4 KiB append that takes 3 ms or more, so the rest is etcd's and only its settings were tried.
`shard_log_benchmark`, p50 / p99 in ms, three alternating rounds on a machine whose load average
reached 90 on 32 cores:

| Setting | One shard, 4 KiB | Six shards, 8 KiB |
|---|---|---|
| Default | 4.5 / 18.8, 4.8 / 19.3, 3.1 / 8.2 | 14.8 / 44.0, 11.2 / 35.3, 4.2 / 13.0 |
| `GOGC=400` | 4.1 / 16.3, 4.1 / 16.5, 3.0 / 4.5 | 12.3 / 41.5, 10.2 / 30.2, 3.8 / 8.4 |
| `GOMAXPROCS=4` | 4.0 / 19.7, 3.3 / 8.0, 4.3 / 13.9 | 11.5 / 35.1, 4.8 / 13.5, 8.0 / 23.6 |

`GOGC=400` beat the default in every pair. `GOMAXPROCS` went both ways. With gRPC (below) that gain
disappeared, and [the setting was removed](soak.md#etcd).

## gRPC for reads and writes

At 6,000 plays a second the decision p99 was 79 ms, and the core thread was the suspect. A log of slow
turns and appends showed otherwise: no turn near the slow plays reached 7 ms, but an append took 20 to
30 us for each record, and a snapshot made batches of 1,000. At that cost, 40,000 records a second
cannot be logged at all. The time goes to etcd's JSON gateway, which parses the base64 text and then
calls its own gRPC service.

`shard_log_benchmark`, 64 KiB batches, p50 / p99 in ms, alternating on a shared machine:

| Interface | Three rounds |
|---|---|
| JSON | 8.5 / 17.8, 8.6 / 17.7, 8.1 / 46.4 |
| gRPC | 3.3 / 15.9, 3.6 / 16.0, 2.1 / 7.2 |

The client is nghttp2 on this project's sockets. The gRPC library was not tried: it brings its own
threads, TLS configuration and reconnection policy for the sake of two unary methods.
