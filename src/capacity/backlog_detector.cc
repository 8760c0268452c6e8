#include "capacity/backlog_detector.h"

#include <algorithm>

namespace wavelength {
namespace {

// Media is written in bursts, which wait for their own transmission too.
constexpr Duration kMinMediaDelay = 35ms;
// A connection sends in bursts, and shows nothing of the queue between them.
constexpr Duration kEvidenceLifetime = 60ms;
// A sample with unsent media scores 1, so the score rises if over two thirds of them have some.
constexpr int kSentSampleScore = -2;
constexpr int kMinWaitingScore = 5;
constexpr int kMaxWaitingScore = 12;

}  // namespace

void BacklogDetector::AddSample(const Sample& sample) {
  const bool is_drained = sample.written - sample.delivered <= kMaxDrainedSize;
  const size_t due_count = std::erase_if(recent_writes_, [&](const Write& write) {
    if (sample.time - write.time < sample.round_trip + kMinMediaDelay) return is_drained;
    due_offset_ = std::max(due_offset_, write.end_offset);
    return true;
  });
  if (!is_drained) recent_writes_.push_back({sample.time, sample.written});
  const bool is_overdue = !is_drained && due_offset_ - sample.delivered > kMaxDrainedSize;
  // The end of a burst that was overdue does not show that the queue has drained.
  if (!is_overdue && (is_backlogged_ ? sample.time - evidence_time_ < kEvidenceLifetime
                                     : !is_drained && due_count == 0)) {
    return;
  }
  is_backlogged_ = is_overdue && !sample.is_limited_by_peer;
  evidence_time_ = sample.time;
}

void BacklogCount::AddConnection(const BacklogDetector& detector, Instant now) {
  ++active_count_;
  if (now - detector.evidence_time_ >= kEvidenceLifetime) return;
  ++evidence_count_;
  backlogged_count_ += detector.is_backlogged_;
}

bool BacklogCount::IsLinkBacklogged() const {
  return backlogged_count_ > 1 && backlogged_count_ * 4 > active_count_;
}

bool BacklogCount::IsPathBacklogged() const {
  return backlogged_count_ * 3 > evidence_count_ * 2 && backlogged_count_ * 2 > active_count_;
}

void UnsentMediaDetector::AddSample(int unsent_count, int active_count) {
  const bool is_unsent = unsent_count > 0 && unsent_count * 2 >= active_count;
  score_ = std::clamp(score_ + (is_unsent ? 1 : kSentSampleScore), 0, kMaxWaitingScore);
}

bool UnsentMediaDetector::IsMediaWaiting() const { return score_ >= kMinWaitingScore; }

}  // namespace wavelength
