#include "testbed/bench/audit_file.h"

#include <google/protobuf/io/coded_stream.h>

#include "base/file.h"
#include "base/parallel_for.h"

namespace wavelength {

std::filesystem::path GetAuditFilePath(const std::filesystem::path& directory, uint32_t shard) {
  return directory / fmt::format("shard-{}.binpb", shard);
}

std::optional<std::string_view> TakeDelimitedMessage(std::string_view& data) {
  constexpr size_t kMaxVarintSize = 10;
  google::protobuf::io::CodedInputStream stream(
      reinterpret_cast<const uint8_t*>(data.data()),
      static_cast<int>(std::min(data.size(), kMaxVarintSize)));
  uint32_t size = 0;
  if (!stream.ReadVarint32(&size) || size > data.size() - stream.CurrentPosition())
    return std::nullopt;
  const std::string_view message = data.substr(stream.CurrentPosition(), size);
  data.remove_prefix(stream.CurrentPosition() + message.size());
  return message;
}

std::shared_ptr<const pb::LogBatch> ParseAuditBatch(std::string_view message) {
  auto batch = std::make_shared<pb::LogBatch>();
  if (!batch->ParseFromArray(message.data(), static_cast<int>(message.size()))) return nullptr;
  auto& records = *batch->mutable_records();
  records.erase(
      std::remove_if(records.begin(), records.end(), std::mem_fn(&pb::LogRecord::is_snapshot)),
      records.end());
  return batch;
}

std::vector<Duration> ListClockOffsets(const std::vector<Fault>& faults) {
  std::vector<Duration> offsets;
  for (const Fault& fault : faults) {
    if (fault.action == FaultAction::kJumpClock) offsets.push_back(fault.clock_offset);
  }
  return offsets;
}

// The right offset gives the time that agrees best with the ledger time since the previous batch.
void AppendTimedBatch(std::shared_ptr<const pb::LogBatch> batch,
                      std::span<const Duration> clock_offsets,
                      const std::function<Duration(Duration)>& correct_time,
                      std::vector<TimedBatch>& batches) {
  const Duration leader_time(batch->unix_time_us());
  Duration best_time = correct_time(leader_time);
  if (!batches.empty()) {
    const TimedBatch& previous = batches.back();
    const Duration expected_time =
        previous.time + Duration(batch->ledger_time_us() - previous.batch->ledger_time_us());
    for (const Duration offset : clock_offsets) {
      const Duration time = correct_time(leader_time - offset);
      if (abs(time - expected_time) < abs(best_time - expected_time)) best_time = time;
    }
  }
  batches.push_back({best_time, std::move(batch)});
}

Result<std::vector<TimedBatch>> ReadAuditFile(const std::filesystem::path& file,
                                              const std::vector<Fault>& faults,
                                              Duration start_unix_time) {
  WL_ASSIGN_OR_RETURN(const std::string contents, ReadFile(file, 64_GiB));
  const auto make_error = [&](size_t index) {
    return MakeError(ErrorCode::kDataLoss, "{}: batch {} is invalid", file.string(), index + 1);
  };
  std::vector<std::string_view> messages;
  for (std::string_view rest = contents; !rest.empty();) {
    const std::optional<std::string_view> message = TakeDelimitedMessage(rest);
    if (!message) return make_error(messages.size());
    messages.push_back(*message);
  }
  std::vector<std::shared_ptr<const pb::LogBatch>> parsed(messages.size());
  WL_RETURN_IF_ERROR(TryRunInParallel(messages.size(), 0, [&](size_t index) -> Status {
    parsed[index] = ParseAuditBatch(messages[index]);
    return parsed[index] ? Status() : make_error(index);
  }));
  const std::vector<Duration> clock_offsets = ListClockOffsets(faults);
  std::vector<TimedBatch> batches;
  for (auto& batch : parsed) {
    AppendTimedBatch(
        std::move(batch), clock_offsets, [&](Duration time) { return time - start_unix_time; },
        batches);
  }
  return batches;
}

}  // namespace wavelength
