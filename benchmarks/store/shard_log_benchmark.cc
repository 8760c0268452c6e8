// The latency of appends to a supervised three-member etcd on this machine. Each thread is a shard.
#include <benchmark/benchmark.h>

#include "base/percentile.h"
#include "store/shard_log.h"
#include "tests/store/test_store.h"

namespace wavelength {
namespace {

void AppendBatches(benchmark::State& state) {
  static const TestStore store(3);
  static std::atomic<uint32_t> next_shard;
  ShardLog log(EtcdClient(store.GetEndpoints()), next_shard++);
  auto batch = std::make_shared<pb::LogBatch>();
  batch->set_leader(std::string(state.range(0), 'x'));
  std::vector<double> latencies_ms;
  const auto append_batches = [&]() -> Task<> {
    while (state.KeepRunning()) {
      batch->set_sequence(batch->sequence() + 1);
      const Instant start = ReadClock();
      (co_await log.Append(batch)).value();
      latencies_ms.push_back(ToSeconds(ReadClock() - start) * 1000);
    }
  };
  RunBlocking(append_batches());
  for (const int percentile : {50, 99}) {
    state.counters[fmt::format("p{}_ms", percentile)] = {
        ComputePercentile(latencies_ms, 10 * percentile), benchmark::Counter::kAvgThreads};
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
}

BENCHMARK(AppendBatches)
    ->Arg(4 << 10)
    ->Arg(64 << 10)
    ->Arg(256 << 10)
    ->Iterations(1000)
    ->UseRealTime();
BENCHMARK(AppendBatches)->Arg(8 << 10)->Threads(6)->Iterations(1000)->UseRealTime();

}  // namespace
}  // namespace wavelength

BENCHMARK_MAIN();
