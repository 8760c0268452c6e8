#include "testbed/bench/audit_collector.h"

#include <fcntl.h>
#include <google/protobuf/util/delimited_message_util.h>

#include "base/file.h"

namespace wavelength {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kPageTimeout = 1s;

}  // namespace

AuditCollector::AuditCollector(ClusterAccess controllers, uint32_t shard,
                               std::filesystem::path output_file,
                               std::vector<Duration> clock_offsets)
    : controllers_(std::move(controllers)),
      shard_(shard),
      clock_offsets_(std::move(clock_offsets)),
      result_(std::async(std::launch::async, &AuditCollector::CollectUntilFinishing, this,
                         std::move(output_file))) {}

Result<std::vector<TimedBatch>> AuditCollector::FinishCollecting(Duration start_unix_time) {
  is_finishing_ = true;
  WL_RETURN_IF_ERROR(result_.get());
  for (TimedBatch& batch : batches_) batch.time -= start_unix_time;
  return std::move(batches_);
}

// Asks every controller, since one that is cut off from the store still answers with its old log.
Status AuditCollector::CollectUntilFinishing(const std::filesystem::path& output_file) {
  WL_ASSIGN_OR_RETURN(const FileDescriptor file,
                      OpenFile(output_file, O_WRONLY | O_CREAT | O_TRUNC));
  HttpClient client;
  for (bool is_last_round = false; !is_last_round;) {
    std::this_thread::sleep_for(kPollInterval);
    is_last_round = is_finishing_;
    for (const std::string& url : controllers_.controller_urls) {
      for (;;) {
        const uint64_t last_sequence = batches_.empty() ? 0 : batches_.back().batch->sequence();
        HttpRequest request{.target =
                                fmt::format("/v1/log?shard={}&after={}", shard_, last_sequence)};
        AddBearerToken(request, controllers_.operator_token);
        const Duration request_time = ReadUnixTime();
        const Result<HttpResponse> response =
            client.SendBlocking(url, request, {.timeout = kPageTimeout});
        if (!response || !CheckHttpStatus(*response) || response->body.empty()) break;
        WL_RETURN_IF_ERROR(WriteAll(file.get(), response->body));
        WL_RETURN_IF_ERROR(ParsePage(response->body));
        if (batches_.back().time > request_time - kPollInterval) break;
      }
    }
  }
  return {};
}

Status AuditCollector::ParsePage(const std::string& page) {
  google::protobuf::io::ArrayInputStream stream(page.data(), static_cast<int>(page.size()));
  while (stream.ByteCount() < std::ssize(page)) {
    auto batch = std::make_shared<pb::LogBatch>();
    if (!google::protobuf::util::ParseDelimitedFromZeroCopyStream(batch.get(), &stream, nullptr)) {
      return MakeError(ErrorCode::kDataLoss, "GET /v1/log returned an invalid batch of shard {}",
                       shard_);
    }
    auto& records = *batch->mutable_records();
    records.erase(
        std::remove_if(records.begin(), records.end(), std::mem_fn(&pb::LogRecord::is_snapshot)),
        records.end());
    batches_.push_back({RemoveClockOffset(Duration(batch->unix_time_us())), batch});
  }
  return {};
}

// A batch is read soon after it is written, so the right offset gives the time closest to now.
Duration AuditCollector::RemoveClockOffset(Duration leader_time) const {
  const Duration now = ReadUnixTime();
  Duration best_time = leader_time;
  for (const Duration offset : clock_offsets_) {
    if (abs(leader_time - offset - now) < abs(best_time - now)) best_time = leader_time - offset;
  }
  return best_time;
}

}  // namespace wavelength
