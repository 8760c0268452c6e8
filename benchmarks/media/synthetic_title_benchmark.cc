#include <benchmark/benchmark.h>

#include "media/frame_parser.h"
#include "media/media_source.h"

namespace wavelength {
namespace {

// Two hours at 2 Mb/s: generated if the benchmark's argument is 0, and otherwise a trace copy.
SyntheticRecipe MakeRecipe(const benchmark::State& state) {
  const SyntheticParameters parameters{1, 2h, 216'000, 60, {2_Mbps * Duration(2h)}};
  static const std::vector<uint64_t> kTrace = PackTrace(BuildSyntheticFrameIndex({parameters}, 0));
  return {parameters, state.range() == 0 ? PackedTrace() : kTrace};
}

void BuildFrameIndex(benchmark::State& state) {
  const SyntheticRecipe recipe = MakeRecipe(state);
  for (auto iteration : state) benchmark::DoNotOptimize(BuildSyntheticFrameIndex(recipe, 0));
  state.SetItemsProcessed(state.iterations() * recipe.parameters.frame_count);
}

void OpenAndGatherRandomRange(benchmark::State& state) {
  const SyntheticRecipe recipe = MakeRecipe(state);
  Random random(1);
  GatherList list;
  for (auto iteration : state) {
    list.Clear();
    MakeSyntheticSource(recipe, 1, 0)->Gather(Bytes(random.DrawIndex(1 << 30)), 256_KiB, list);
  }
  state.SetBytesProcessed((256_KiB * state.iterations()).count());
}

void VerifyFrames(benchmark::State& state) {
  const SyntheticRecipe recipe = MakeRecipe(state);
  std::vector<std::byte> bytes((256_KiB).count());
  MakeSyntheticSource(recipe, 1, 0)->Read(0_B, bytes).value();
  for (auto iteration : state) {
    const auto parser = MakeFrameParser({true, 1, recipe.parameters.frame_count, 2h});
    std::span<const std::byte> input = bytes;
    while (auto frame = parser->ParseNext(input)) benchmark::DoNotOptimize(frame);
  }
  state.SetBytesProcessed(state.iterations() * std::ssize(bytes));
}

BENCHMARK(BuildFrameIndex)->DenseRange(0, 1);
BENCHMARK(OpenAndGatherRandomRange)->DenseRange(0, 1);
BENCHMARK(VerifyFrames)->Arg(0);

}  // namespace
}  // namespace wavelength

BENCHMARK_MAIN();
