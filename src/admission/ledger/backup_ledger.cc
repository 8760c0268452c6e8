#include "admission/ledger/backup_ledger.h"

#include <algorithm>
#include <limits>

namespace wavelength {
namespace {

// One cache line of each failure's load.
constexpr size_t kMinRecomputedBlockCount = 16;

// Changes the floor, and so the value past the last block, and no other value.
void RebaseFloor(BlockLoad& load, LoadUnits floor) {
  if (floor == load.floor) return;
  const LoadUnits shift = std::exchange(load.floor, floor) - floor;
  for (LoadUnits& excess : load.excess) excess += shift;
}

}  // namespace

void BackupLedger::AdvanceTo(int64_t first_block) {
  DropFront(spare_.excess, first_block - first_block_);
  first_block_ = first_block;
  exact_block_count_ = 0;
}

BlockLoad& BackupLedger::AdvanceLoad(FailureLoad& failure) const {
  DropFront(failure.load.excess, first_block_ - failure.first_block);
  failure.first_block = first_block_;
  return failure.load;
}

void BackupLedger::AddLoad(NodeIndex failed_node, const BlockLoad& load, int sign) {
  BlockLoad& sum = AdvanceLoad(failures_[failed_node]);
  if (sign < 0) LimitExactBlocks(sum);
  sum.floor += sign * load.floor;
  ExtendSeries(sum.excess, load.excess.size());
  AddSeries(load.excess, sign, sum.excess);
  if (sign < 0) return;
  ExtendSeries(spare_.excess, sum.excess.size());
  RebaseFloor(spare_, std::max(spare_.floor, sum.floor));
  RaiseSeries(sum.floor - spare_.floor, sum.excess, spare_.excess);
  peak_spare_ = spare_.FindPeak();
}

void BackupLedger::LimitExactBlocks(const BlockLoad& sum) {
  // The block after the last stands for all later ones.
  for (size_t block = 0; block < exact_block_count_ && block <= spare_.excess.size(); ++block) {
    if (sum.GetBlock(block) == spare_.GetBlock(block)) exact_block_count_ = block;
  }
}

const BlockLoad& BackupLedger::GetLoad(NodeIndex failed_node) {
  return AdvanceLoad(failures_[failed_node]);
}

LoadUnits BackupLedger::ComputeSpare(size_t block) {
  if (block >= exact_block_count_) RecomputeSpare(std::max(kMinRecomputedBlockCount, 2 * block));
  return spare_.GetBlock(block);
}

LoadUnits BackupLedger::ComputeSpareWithout(size_t block, NodeIndex failed_node,
                                            LoadUnits excluded) {
  LoadUnits spare = ComputeSpare(block);
  if (excluded == 0 || GetLoad(failed_node).GetBlock(block) < spare) return spare;
  spare = 0;
  for (const auto& [node, failure] : failures_) {
    const LoadUnits load = failure.load.GetBlock(block + first_block_ - failure.first_block);
    spare = std::max(spare, node == failed_node ? load - excluded : load);
  }
  return spare;
}

void BackupLedger::RecomputeSpare(size_t block_count) {
  const bool is_complete = block_count > spare_.excess.size();
  const std::span excess(spare_.excess.data(), std::min(block_count, spare_.excess.size()));
  std::ranges::fill(excess, -spare_.floor);
  LoadUnits max_floor = 0;
  for (const auto& [node, failure] : failures_) {
    // Advancing the load would move all of it, and usually only its first blocks are needed.
    const BlockLoad& load = failure.load;
    const int64_t past_count =
        std::min(first_block_ - failure.first_block, std::ssize(load.excess));
    RaiseSeries(load.floor - spare_.floor, std::span(load.excess).subspan(past_count), excess);
    max_floor = std::max(max_floor, load.floor);
  }
  if (is_complete) RebaseFloor(spare_, max_floor);
  peak_spare_ = spare_.FindPeak();
  exact_block_count_ = is_complete ? std::numeric_limits<size_t>::max() : block_count;
}

}  // namespace wavelength
