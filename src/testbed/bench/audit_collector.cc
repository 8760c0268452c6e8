#include "testbed/bench/audit_collector.h"

#include <fcntl.h>

#include "base/file.h"
#include "testbed/bench/audit_file.h"

namespace wavelength {
namespace {

constexpr Duration kPollInterval = 100ms;

}  // namespace

AuditCollector::AuditCollector(ClusterAccess controllers, uint32_t shard,
                               const std::vector<Fault>& faults,
                               const std::filesystem::path& history_directory,
                               Duration page_timeout)
    : controllers_(std::move(controllers)),
      shard_(shard),
      clock_offsets_(ListClockOffsets(faults)),
      page_timeout_(page_timeout),
      client_(controllers_.tls),
      result_(std::async(std::launch::async, &AuditCollector::CollectUntilFinishing, this,
                         GetAuditFilePath(history_directory, shard))) {}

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
        client_.SendBlocking(url, request, {.timeout = page_timeout_});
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
  std::string_view rest = page;
  while (!rest.empty()) {
    std::string_view next_rest = rest;
    const std::optional<std::string_view> message = TakeDelimitedMessage(next_rest);
    const auto batch = message ? ParseAuditBatch(*message) : nullptr;
    if (!batch) {
      return MakeError(ErrorCode::kDataLoss, "GET /v1/log returned an invalid batch of shard {}",
                       shard_);
    }
    if (gap_policy == GapPolicy::kStop && batch->sequence() > GetLastSequence() + 1) break;
    AppendTimedBatch(batch, clock_offsets_,
                     std::bind_front(&AuditCollector::RemoveWallClockError, this), batches_);
    rest = next_rest;
  }
  return WriteAll(output_.get(), page.substr(0, page.size() - rest.size()));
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

}  // namespace wavelength
