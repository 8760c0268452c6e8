#pragma once

#include <string>
#include <vector>

#include "base/admission_config.h"
#include "capacity/paths/network_layout.h"

namespace wavelength {

struct ControllerOptions {
  std::string name;
  uint32_t shard = 0;
  uint32_t shard_count = 1;
  AdmissionConfig admission;
  NetworkLayout layout;
  std::vector<std::string> other_shards_relays;  // According to the configuration.
  Bytes audit_archive_size = Bytes(INT64_MAX);
  uint64_t seed = 0;
  bool has_ledger_worker = false;   // A server sets it; see Planner::StartLedgerWorker.
  size_t restore_thread_count = 1;  // For the streams of a long replay.
  // The least number of batches and records between two snapshots.
  int64_t min_snapshot_interval = 20'000;
  // How long a stock player can continue a parked stream, which holds no capacity.
  Duration stock_player_retention = 3h;
  // Likewise for any other client, which repeats a call for that long.
  Duration set_top_retention = 2min;
};

}  // namespace wavelength
