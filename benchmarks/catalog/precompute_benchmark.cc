// Times the precomputation of one 216,000-frame rendition at 2 Mb/s, generated or from each trace.
//
//   precompute_benchmark [benchmark options] [TRACE...]
#include <benchmark/benchmark.h>

#include "catalog/title_generator.h"
#include "media/trace.h"

namespace wavelength {
namespace {

constexpr int kFrameCount = 216'000;

GeneratedCatalogSpec MakeSpec(std::vector<FrameIndex> traces) {
  const Duration duration =
      traces.empty() ? 2h : traces[0].duration * kFrameCount / std::ssize(traces[0].frame_sizes);
  return {.min_duration = duration,
          .max_duration = duration,
          .ladder = {1},
          .traces = std::move(traces)};
}

void MeasureFrameGeneration(benchmark::State& state, const GeneratedCatalogSpec& spec) {
  const TitleGenerator generator(spec);
  for (auto _ : state)
    benchmark::DoNotOptimize(generator.BuildFrameIndices(generator.DrawRecipe(0)));
}

// Cycles through several titles, so that the branch predictor cannot learn one.
void MeasurePrecomputation(benchmark::State& state, const GeneratedCatalogSpec& spec) {
  const TitleGenerator generator(spec);
  std::vector<std::vector<FrameIndex>> titles(8);
  for (size_t index = 0; index < titles.size(); ++index) {
    titles[index] = generator.BuildFrameIndices(generator.DrawRecipe(index));
  }
  size_t iteration = 0;
  double stored_size = 0;
  for (auto _ : state) {
    stored_size +=
        ViewAsBytes(PrecomputeLadder(titles[iteration++ % titles.size()]).value()).size();
  }
  state.counters["stored_bytes"] = {stored_size, benchmark::Counter::kAvgIterations};
}

void RegisterBenchmarks(const std::string& name, const GeneratedCatalogSpec& spec) {
  benchmark::RegisterBenchmark(("frames/" + name).c_str(), MeasureFrameGeneration, spec);
  benchmark::RegisterBenchmark(("precompute/" + name).c_str(), MeasurePrecomputation, spec);
}

}  // namespace
}  // namespace wavelength

int main(int argc, char** argv) {
  using namespace wavelength;
  benchmark::Initialize(&argc, argv);
  benchmark::SetDefaultTimeUnit(benchmark::kMillisecond);
  RegisterBenchmarks("generated", MakeSpec({}));
  for (const std::filesystem::path path : std::span(argv + 1, argv + argc)) {
    RegisterBenchmarks(path.stem(), MakeSpec({LoadTrace(path).value()}));
  }
  benchmark::RunSpecifiedBenchmarks();
}
