#include "admission/ledger/parallel_load_adder.h"

#include <algorithm>

namespace wavelength {
namespace {

constexpr size_t kResourcesPerNode = 3;

}  // namespace

ParallelLoadAdder::ParallelLoadAdder(Ledger& ledger)
    : ledger_(ledger),
      node_count_(ledger.nodes_.size()),
      mutexes_(kResourcesPerNode * node_count_ + ledger.shared_links_.size()) {
  if (ledger.updater_.has_worker()) ledger.updater_.FinishUpdates();
  // An update then writes only the element of its own resource, and resizes nothing.
  for (NodeIndex node = 0; node < node_count_; ++node) ledger.GetBackupShares(node);
}

bool ParallelLoadAdder::AddLoad(const Reservation& reservation, StreamLoad& load) {
  const auto [relay, origin, backup_relay, backup_origin] = reservation.path;
  if (!reservation.has_path() || std::max({relay, origin, backup_relay.value_or(0),
                                           backup_origin.value_or(0)}) >= node_count_) {
    return false;
  }
  load.Compute(reservation, ledger_.scale(), ledger_.now());
  for (const Claim& claim : ledger_.ListClaims(reservation)) {
    const ResourceId id = claim.resource->id;
    const size_t index = id.is_shared_link()
                             ? kResourcesPerNode * node_count_ + id.shared_link
                             : kResourcesPerNode * id.node + static_cast<size_t>(id.kind);
    const std::lock_guard<std::mutex> lock(mutexes_[index]);
    ledger_.updater_.ApplyUpdate({claim}, load, 1);
  }
  return true;
}

}  // namespace wavelength
