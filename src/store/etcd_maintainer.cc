#include "store/etcd_maintainer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "base/unit_text.h"
#include "store/etcd_json.h"

namespace wavelength {
namespace {

using namespace etcd_json;

// A paged read of one revision must finish within this time.
constexpr Duration kHistoryRetention = 15s;
// A compaction visits every live key, and etcd queues compactions without a bound. The pause after
// one is a multiple of its duration, so that a member that is slower than the leader keeps up too.
constexpr Duration kMinCompactionPause = 2s;
constexpr int kCompactionPauseFactor = 3;
// Defragmentation blocks the member, so it runs only near the quota.
constexpr double kShrinkQuotaFraction = 0.8;
constexpr Duration kMinShrinkInterval = 2s;
constexpr Duration kShrinkTimeout = 10min;

// A status lists each alarm as "memberID:ID alarm:TYPE", and also the lack of a leader.
bool IsSpaceAlarm(const boost::json::value& error) {
  return error.is_string() && error.get_string().find("alarm:NOSPACE") != boost::json::string::npos;
}

}  // namespace

Result<EtcdStatus> EtcdMaintainer::ReadStatus() const {
  WL_ASSIGN_OR_RETURN(const auto reply, RunBlocking(member_.CallMethod("maintenance/status", {})));
  return EtcdStatus{.is_leader = IsLeaderStatus(reply),
                    .has_space_alarm = std::ranges::any_of(GetList(reply, "errors"), IsSpaceAlarm),
                    .revision = GetInteger(GetMessage(reply, "header"), "revision"),
                    .database_size = Bytes(static_cast<int64_t>(GetInteger(reply, "dbSize")))};
}

Status EtcdMaintainer::RunMaintenance(const EtcdStatus& status, Instant now) {
  if (status.database_size > quota_.ScaleBy(kShrinkQuotaFraction)) {
    if (now >= next_shrink_time_) return ShrinkDatabaseInTurn(status, now);
  } else if (status.has_space_alarm) {
    WL_RETURN_IF_ERROR(ClearSpaceAlarms());
  }
  return CompactHistory(status, now);
}

Status EtcdMaintainer::CompactHistory(const EtcdStatus& status, Instant now) {
  if (revisions_.empty() || revisions_.back().second != status.revision) {
    revisions_.emplace_back(now, status.revision);
  }
  if (pending_compaction_.valid()) {
    if (pending_compaction_.wait_for(0s) != std::future_status::ready) return {};
    next_compaction_time_ = now + kMinCompactionPause;
    WL_ASSIGN_OR_RETURN(const Duration duration, pending_compaction_.get());
    next_compaction_time_ =
        std::max(next_compaction_time_, now + duration * kCompactionPauseFactor);
  }
  if (now < next_compaction_time_) return {};
  EtcdRevision expired_revision = 0;
  while (revisions_.size() > 1 && now - revisions_.front().first >= kHistoryRetention) {
    expired_revision = revisions_.front().second;
    revisions_.pop_front();
  }
  if (expired_revision == 0 || !status.is_leader) return {};
  pending_compaction_ =
      std::async(std::launch::async, [this, expired_revision]() -> Result<Duration> {
        const Instant start_time = ReadClock();
        WL_RETURN_IF_ERROR(CompactToRevision(expired_revision));
        return ReadClock() - start_time;
      });
  return {};
}

Status EtcdMaintainer::CompactToRevision(EtcdRevision revision) const {
  const auto reply = RunBlocking(member_.CallMethodOnce(
      "kv/compaction", {{"revision", revision}, {"physical", true}}, kShrinkTimeout));
  // etcd refuses a revision that is already compacted.
  if (reply || reply.error().code == ErrorCode::kInvalidArgument) return {};
  return reply.error();
}

// At most one member is blocked, so that the others are a quorum: each announces its intent before
// it asks the others. A lock in etcd cannot serve, because an exceeded quota refuses all writes.
Status EtcdMaintainer::ShrinkDatabaseInTurn(const EtcdStatus& status, Instant now) {
  is_defragmenting_ = true;
  const bool must_wait = is_other_defragmenting_ && is_other_defragmenting_();
  const Instant start_time = ReadClock();
  Status result = must_wait ? Status() : ShrinkDatabase(status);
  is_defragmenting_ = false;
  if (must_wait) {
    // Members that have announced at once both wait, and a random delay separates them.
    next_shrink_time_ = now + Duration(std::random_device()()) % kMinShrinkInterval;
  } else {
    // If live data fills the database, the member is blocked for at most a tenth of the time.
    next_shrink_time_ = now + std::max(kMinShrinkInterval, (ReadClock() - start_time) * 10);
  }
  return result;
}

Status EtcdMaintainer::ShrinkDatabase(const EtcdStatus& status) const {
  spdlog::warn("Defragmenting etcd's database, which has {} of a quota of {}",
               FormatBytes(status.database_size), FormatBytes(quota_));
  WL_RETURN_IF_ERROR(CompactToRevision(status.revision));
  WL_RETURN_IF_ERROR(
      RunBlocking(member_.CallMethodOnce("maintenance/defragment", {}, kShrinkTimeout)));
  return {};
}

// An alarm may name a replaced member, so this clears them all. A member that is still over its
// quota raises its alarm again.
Status EtcdMaintainer::ClearSpaceAlarms() const {
  WL_ASSIGN_OR_RETURN(const auto reply,
                      RunBlocking(member_.CallMethod("maintenance/alarm", {{"alarm", "NOSPACE"}})));
  for (const boost::json::value& alarm : GetList(reply, "alarms")) {
    boost::json::object request = ToMessage(alarm);
    request["action"] = "DEACTIVATE";
    WL_RETURN_IF_ERROR(RunBlocking(member_.CallMethod("maintenance/alarm", request)));
    spdlog::info("Cleared etcd's NOSPACE alarm");
  }
  return {};
}

}  // namespace wavelength
