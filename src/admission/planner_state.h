#pragma once

#include "admission/cache/cache_index.h"
#include "admission/ledger/ledger.h"
#include "admission/stream_table.h"
#include "admission/topology.h"
#include "base/admission_config.h"
#include "base/random.h"

namespace wavelength {

// The state that the parts of one Planner share. Its members refer to each other.
struct PlannerState {
  PlannerState(const AdmissionConfig& admission_config, uint64_t seed)
      : config(admission_config), random(seed), ledger(config), cache(ledger), streams(ledger) {
    streams.AddObserver(cache);
  }
  PlannerState(const PlannerState&) = delete;
  PlannerState& operator=(const PlannerState&) = delete;

  LedgerTime now() const { return ledger.now(); }

  const AdmissionConfig config;
  Random random;
  const TitleRegistry* titles = nullptr;  // Null if no title's origins ever change.
  Topology topology;
  Ledger ledger;
  CacheIndex cache;
  StreamTable streams;
  StreamLoad draft_load;  // Scratch space of PlaceStream.
};

}  // namespace wavelength
