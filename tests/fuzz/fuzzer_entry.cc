// libFuzzer's entry points. FUZZ_TARGET selects a target, whose seeds are written to the directory
// FUZZ_CORPUS. Without them, the program lists the targets.

#include <cstdlib>

#include "tests/fuzz/fuzz_target.h"

namespace {

wavelength::FuzzTarget selected_target;

}  // namespace

extern "C" int LLVMFuzzerInitialize(int*, char***) {
  using namespace wavelength;
  const char* target_name = std::getenv("FUZZ_TARGET");
  const char* corpus_directory = std::getenv("FUZZ_CORPUS");
  if (target_name == nullptr || corpus_directory == nullptr) {
    for (const auto& [name, target] : GetFuzzTargets()) fmt::print("{}\n", name);
    std::exit(0);
  }
  if (!GetFuzzTargets().contains(target_name)) {
    fmt::print(stderr, "FUZZ_TARGET={} is not a fuzz target\n", target_name);
    std::exit(2);
  }
  selected_target = GetFuzzTargets().at(target_name);
  int seed_index = 0;
  for (const std::string& seed : selected_target.make_seeds()) {
    WriteFileAtomically(fmt::format("{}/seed-{}", corpus_directory, seed_index++), seed).value();
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  selected_target.parse_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
