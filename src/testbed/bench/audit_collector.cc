#include "testbed/bench/audit_collector.h"

#include <fcntl.h>
#include <google/protobuf/util/delimited_message_util.h>

#include "base/file.h"

namespace wavelength {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kPageTimeout = 1s;

std::vector<Duration> ListClockOffsets(const std::vector<Fault>& faults) {
  std::vector<Duration> offsets;
  for (const Fault& fault : faults) {
    if (fault.action == FaultAction::kJumpClock) offsets.push_back(fault.clock_offset);
  }
  return offsets;
}

}  // namespace

AuditCollector::AuditCollector(ClusterAccess controllers, uint32_t shard,
                               const std::vector<Fault>& faults,
                               const std::filesystem::path& history_directory)
    : controllers_(std::move(controllers)),
      shard_(shard),
      clock_offsets_(ListClockOffsets(faults)),
      client_(controllers_.tls),
      result_(std::async(std::launch::async, &AuditCollector::CollectUntilFinishing, this,
                         history_directory / fmt::format("shard-{}.binpb", shard))) {}

Result<std::vector<TimedBatch>> AuditCollector::FinishCollecting(Duration start_unix_time) {
  is_finishing_ = true;
  WL_RETURN_IF_ERROR(result_.get());
  for (TimedBatch& batch : batches_) batch.time -= start_unix_time;
  return std::move(batches_);
}

// Asks every controller, since one that is cut off from the store still answers with its old log.
// A controller refills a gap in its archive from the store, so a gap is accepted only at the end.
Status AuditCollector::CollectUntilFinishing(const std::filesystem::path& output_file) {
  WL_ASSIGN_OR_RETURN(output_, OpenFile(output_file, O_WRONLY | O_CREAT | O_TRUNC));
  const auto read_controllers = [&](GapPolicy gap_policy) -> Status {
    for (const std::string& url : controllers_.controller_urls)
      WL_RETURN_IF_ERROR(ReadNewBatches(url, gap_policy));
    return {};
  };
  for (bool is_last_round = false; !is_last_round;) {
    std::this_thread::sleep_for(kPollInterval);
    is_last_round = is_finishing_;
    WL_RETURN_IF_ERROR(read_controllers(GapPolicy::kStop));
  }
  return read_controllers(GapPolicy::kAccept);
}

Status AuditCollector::ReadNewBatches(const std::string& url, GapPolicy gap_policy) {
  const Duration start_time = ReadUnixTime();
  for (;;) {
    const uint64_t last_sequence = GetLastSequence();
    HttpRequest request{.target = fmt::format("/v1/log?shard={}&after={}", shard_, last_sequence)};
    AddBearerToken(request, controllers_.operator_token);
    const Result<HttpResponse> response =
        client_.SendBlocking(url, request, {.timeout = kPageTimeout});
    SampleWallClock();
    if (!response || !CheckHttpStatus(*response)) return {};
    WL_RETURN_IF_ERROR(AppendPage(response->body, gap_policy));
    if (GetLastSequence() == last_sequence || batches_.back().time > start_time) return {};
  }
}

uint64_t AuditCollector::GetLastSequence() const {
  return batches_.empty() ? 0 : batches_.back().batch->sequence();
}

Status AuditCollector::AppendPage(std::string_view page, GapPolicy gap_policy) {
  google::protobuf::io::ArrayInputStream stream(page.data(), static_cast<int>(page.size()));
  size_t accepted_size = 0;
  for (; accepted_size < page.size(); accepted_size = stream.ByteCount()) {
    auto batch = std::make_shared<pb::LogBatch>();
    if (!google::protobuf::util::ParseDelimitedFromZeroCopyStream(batch.get(), &stream, nullptr)) {
      return MakeError(ErrorCode::kDataLoss, "GET /v1/log returned an invalid batch of shard {}",
                       shard_);
    }
    if (gap_policy == GapPolicy::kStop && batch->sequence() > GetLastSequence() + 1) break;
    auto& records = *batch->mutable_records();
    records.erase(
        std::remove_if(records.begin(), records.end(), std::mem_fn(&pb::LogRecord::is_snapshot)),
        records.end());
    batches_.push_back({ComputeUnixTime(*batch), batch});
  }
  return WriteAll(output_.get(), page.substr(0, accepted_size));
}

void AuditCollector::SampleWallClock() {
  const Instant start_time = ReadClock();
  const Duration unix_time = ReadUnixTime();
  const bool was_preempted = ReadClock() - start_time > 100us;
  if (!was_preempted) wall_clock_errors_[unix_time] = unix_time - (start_time - unix_epoch_);
}

Duration AuditCollector::RemoveWallClockError(Duration unix_time) const {
  auto nearest = wall_clock_errors_.lower_bound(unix_time);
  if (nearest == wall_clock_errors_.begin()) return unix_time;
  const auto previous = std::prev(nearest);
  if (nearest == wall_clock_errors_.end() ||
      unix_time - previous->first < nearest->first - unix_time) {
    nearest = previous;
  }
  return unix_time - nearest->second;
}

// The right offset gives the time that agrees best with the ledger time since the previous batch.
Duration AuditCollector::ComputeUnixTime(const pb::LogBatch& batch) const {
  const Duration leader_time(batch.unix_time_us());
  Duration best_time = RemoveWallClockError(leader_time);
  if (batches_.empty()) return best_time;
  const TimedBatch& previous = batches_.back();
  const Duration expected_time =
      previous.time + Duration(batch.ledger_time_us() - previous.batch->ledger_time_us());
  for (const Duration offset : clock_offsets_) {
    const Duration time = RemoveWallClockError(leader_time - offset);
    if (abs(time - expected_time) < abs(best_time - expected_time)) best_time = time;
  }
  return best_time;
}

}  // namespace wavelength
