#pragma once

#include <mutex>
#include <vector>

#include "admission/ledger/ledger.h"

namespace wavelength {

// Adds the loads of reservations to a ledger's series from several threads. The result does not
// depend on their order. Nothing else may use the ledger while this object exists.
class ParallelLoadAdder {
 public:
  explicit ParallelLoadAdder(Ledger& ledger);

  // Thread-safe; `load` is the calling thread's scratch space. The caller later calls
  // Ledger::CountClaims. Returns false, and adds nothing, if the ledger lacks a node of the path.
  bool AddLoad(const Reservation& reservation, StreamLoad& load);

 private:
  struct alignas(kCacheLineSize) ResourceMutex : std::mutex {};

  Ledger& ledger_;
  const size_t node_count_;
  std::vector<ResourceMutex> mutexes_;
};

}  // namespace wavelength
