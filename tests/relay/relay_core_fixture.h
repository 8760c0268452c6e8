#pragma once

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "base/random.h"
#include "base/unit_text.h"
#include "relay/core/relay_core.h"
#include "tests/relay/test_plans.h"

namespace wavelength {

// Runs a RelayCore on a virtual clock, with model viewers and origins. It keeps a real pool, so it
// detects a byte that is read from the wrong block.
class RelayCoreTest : public testing::Test, public RelayEffects {
 protected:
  static constexpr Rate kRate = 128_kbps;
  static constexpr Duration kRoundTrip = 20ms;

  struct Viewer {
    std::optional<MediaResponse> response;
    std::optional<MediaRefusalReason> refusal;
    std::optional<bool> is_complete;  // Set when the relay closes.
    std::string body;
    std::vector<Instant> write_times;
    std::vector<Bytes> end_sizes;         // The size of `body` after each write with is_last.
    Bytes acknowledgement_limit = 1_GiB;  // The socket accepts 16 KiB more than this.
    bool is_reachable = true;
    Duration acknowledgement_age{};

    Bytes size() const { return Bytes(std::ssize(body)); }
  };

  static pb::StreamPlan MakePlan(StreamId id, uint64_t generation = 1) {
    pb::StreamPlan plan = MakeConstantRatePlan(id, kRate, 60s, /*lead=*/50ms);
    plan.set_generation(generation);
    plan.set_backup_origin("origin-1");
    return plan;
  }

  void PreparePlan(const pb::StreamPlan& plan) { ExecuteCommand(MakePrepareCommand(plan)); }
  void CommitPlan(const pb::StreamPlan& plan) { ExecuteCommand(MakeCommitCommand(plan)); }
  void InstallPlan(const pb::StreamPlan& plan) {
    PreparePlan(plan);
    CommitPlan(plan);
  }
  void ExecuteCommand(pb::NodeCommand command) {
    command.set_max_lead_bps(max_lead_rate_.count());
    core_.HandleCommand(command, now_);
    RunFor(0s);
  }

  Viewer& ConnectViewer(MediaRequest request) {
    request.arrival_time = now_;
    const ViewerConnectionId id = viewers_.size() + 1;
    Viewer& viewer = viewers_[id];
    core_.HandleMediaRequest(id, request, now_);
    RunFor(0s);
    return viewer;
  }
  Viewer& PlayStream(const pb::StreamPlan& plan) {
    InstallPlan(plan);
    return ConnectViewer({plan.stream_id(), plan.generation()});
  }

  // Calls Flush only when the core asks for it or a reply arrives.
  void RunFor(Duration duration) {
    const Instant end_time = now_ + duration;
    while (true) {
      const Instant flush_time = core_.Flush(now_);
      const Instant time = std::min(flush_time, replies_.GetEarliestDeadline());
      if (time > end_time) break;
      now_ = std::max(now_, time);
      while (replies_.GetEarliestDeadline() <= now_) DeliverReply(replies_.Pop());
    }
    now_ = end_time;
  }

  std::vector<pb::StreamReport> GetReports(pb::ReportKind kind) const {
    std::vector<pb::StreamReport> reports = reports_;
    std::erase_if(reports, [&](const pb::StreamReport& report) { return report.kind() != kind; });
    return reports;
  }

  Instant now_{1000s};
  RelayResources resources_{4_MiB, 100_Mbps, 100_Mbps, 1.0 / 16};
  RelayCore core_{{}, resources_, *this};
  Duration queueing_delay_{};                  // Of each reply.
  std::optional<std::string> delayed_origin_;  // If set, queueing_delay_ applies only to it.
  Duration max_jitter_{};                      // Also added to each reply, at random.
  Rate max_lead_rate_;                         // Of each command.
  std::set<std::string> silent_origins_;
  std::set<std::string> origins_without_title_;
  std::map<std::string, Bytes> read_sizes_;
  Bytes requested_size_;
  RangeRead last_read_;
  std::vector<ReadId> cancelled_read_ids_;

 private:
  void DeliverReply(const std::pair<std::string, RangeRead>& reply) {
    const auto& [origin, read] = reply;
    if (silent_origins_.contains(origin)) return;
    if (origins_without_title_.contains(origin)) {
      return core_.HandleReadReply(origin, read.id, ReadStatus::kUnavailable, now_);
    }
    if (const auto range = core_.FindReadDestination(origin, read.id)) {
      const std::string payload = MakeMedia(read.rendition, read.offset, read.size);
      for (size_t i = 0; i < payload.size(); ++i) GetPoolByte(*range, i) = payload[i];
    }
    read_sizes_[origin] += read.size;
    core_.HandleReadReply(origin, read.id, ReadStatus::kOk, now_);
  }

  char& GetPoolByte(const BufferRange& range, size_t index) {
    return pool_.at(range.buffer->LocateOffset(range.offset + 1_B * index).offset.count());
  }

  void SendReport(pb::StreamReport report) override { reports_.push_back(std::move(report)); }
  void AcceptViewer(ViewerConnectionId id, const MediaResponse& response) override {
    viewers_.at(id).response = response;
  }
  void RefuseViewer(ViewerConnectionId id, MediaRefusal refusal) override {
    viewers_.at(id).refusal = refusal.reason;
  }
  Bytes WriteToViewer(ViewerConnectionId id, const MediaWrite& write) override {
    Viewer& viewer = viewers_.at(id);
    const Bytes size =
        std::min(write.range.size, viewer.acknowledgement_limit + 16_KiB - viewer.size());
    for (int64_t i = 0; i < size.count(); ++i) viewer.body += GetPoolByte(write.range, i);
    viewer.write_times.push_back(now_);
    if (write.is_last) viewer.end_sizes.push_back(viewer.size());
    return size;
  }
  ViewerBacklog GetViewerBacklog(ViewerConnectionId id) override {
    const Viewer& viewer = viewers_.at(id);
    const Bytes size = std::max(viewer.size() - viewer.acknowledgement_limit, 0_B);
    return {size, size > 0_B && viewer.is_reachable, 0us, viewer.acknowledgement_age};
  }
  void CloseViewer(ViewerConnectionId id, bool is_complete) override {
    viewers_.at(id).is_complete = is_complete;
  }
  void SendRead(const std::string& origin, const RangeRead& read) override {
    if (read.size > 0_B) last_read_ = read;
    requested_size_ += read.size;
    if (const ReadId id = GetCancelledReadId(read)) cancelled_read_ids_.push_back(id);
    const Duration delay = delayed_origin_.value_or(origin) == origin ? queueing_delay_ : 0us;
    const Duration jitter = FromSeconds(random_.DrawUniform(0, ToSeconds(max_jitter_)));
    replies_.Push(now_ + kRoundTrip + delay + jitter, {origin, read});
  }
  void CloseOrigin(const std::string&) override {}

  std::vector<char> pool_ = std::vector<char>(resources_.allocator().pool_size().count());
  std::map<ViewerConnectionId, Viewer> viewers_;
  DeadlineQueue<std::pair<std::string, RangeRead>> replies_;
  std::vector<pb::StreamReport> reports_;
  Random random_{1};
};

}  // namespace wavelength
