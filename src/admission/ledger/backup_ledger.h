#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "admission/ledger/load_series.h"

namespace wavelength {

// For one resource, the load that the failure of each node would move to it. The spare is the
// maximum of those loads.
//
// A subtraction leaves the stored spare as an upper bound, and the exact value is recomputed only
// for the blocks for which a caller asks.
class BackupLedger {
 public:
  void AdvanceTo(int64_t first_block);

  // `sign` is 1 or -1.
  void AddLoad(NodeIndex failed_node, const BlockLoad& load, int sign);

  // The result is valid until the next call of a non-const method.
  const BlockLoad& GetLoad(NodeIndex failed_node);

  const BlockLoad& spare_bound() const { return spare_; }
  LoadUnits peak_spare_bound() const { return peak_spare_; }
  // Makes spare_bound() exact up to and including `block`, and returns its value there.
  LoadUnits ComputeSpare(size_t block);
  // The same as if the failure of `failed_node` moved `excluded` less.
  LoadUnits ComputeSpareWithout(size_t block, NodeIndex failed_node, LoadUnits excluded);

 private:
  struct FailureLoad {
    int64_t first_block = 0;  // Advanced on access, to spread the cost of a new block.
    BlockLoad load;
  };

  BlockLoad& AdvanceLoad(FailureLoad& failure) const;
  // Before a subtraction from `sum`: the spare stays exact up to the first block that it
  // determines.
  void LimitExactBlocks(const BlockLoad& sum);
  void RecomputeSpare(size_t block_count);

  int64_t first_block_ = 0;
  boost::unordered_flat_map<NodeIndex, FailureLoad> failures_;
  // Its floor is the highest floor of failures_ or more, and its excess can be negative.
  BlockLoad spare_;
  LoadUnits peak_spare_ = 0;
  size_t exact_block_count_ = 0;
};

}  // namespace wavelength
