#pragma once

#include <filesystem>
#include <functional>
#include <span>

#include "checker/history.h"
#include "scenario/fault.h"

// A shard's audit record as length-delimited LogBatch messages, as GET /v1/log returns it.
namespace wavelength {

std::filesystem::path GetAuditFilePath(const std::filesystem::path& directory, uint32_t shard);

// Removes the first message from `data`. Returns nothing if `data` ends within it.
std::optional<std::string_view> TakeDelimitedMessage(std::string_view& data);

// Leaves out the snapshot records. Returns null for an invalid message.
std::shared_ptr<const pb::LogBatch> ParseAuditBatch(std::string_view message);

std::vector<Duration> ListClockOffsets(const std::vector<Fault>& faults);

// Appends `batch` with its Unix time. Its leader's wall clock may have had one of `clock_offsets`,
// and `correct_time` converts the readings of a clock without an offset.
void AppendTimedBatch(std::shared_ptr<const pb::LogBatch> batch,
                      std::span<const Duration> clock_offsets,
                      const std::function<Duration(Duration)>& correct_time,
                      std::vector<TimedBatch>& batches);

// Parses a file in parallel. The batches are timed from `start_unix_time`, and corrected for the
// clock jumps among `faults`.
Result<std::vector<TimedBatch>> ReadAuditFile(const std::filesystem::path& file,
                                              const std::vector<Fault>& faults,
                                              Duration start_unix_time);

}  // namespace wavelength
