#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <map>

#include "checker/history.h"
#include "net/cluster_client.h"
#include "scenario/fault.h"

namespace wavelength {

// Copies one shard's audit record from its controllers while the cluster runs, because a fault may
// erase their disks. It uses a thread of its own.
class AuditCollector {
 public:
  // Writes the length-delimited batches to shard-N.binpb in `history_directory`. The batches' times
  // are corrected for the clock jumps among `faults`, and for drift and steps of this machine's
  // wall clock. After `page_timeout`, the next controller is asked.
  AuditCollector(ClusterAccess controllers, uint32_t shard, const std::vector<Fault>& faults,
                 const std::filesystem::path& history_directory, Duration page_timeout = 1s);
  ~AuditCollector() { is_finishing_ = true; }

  // Reads the rest of the log and returns all of it, timed from `start_unix_time`. Call once.
  Result<std::vector<TimedBatch>> FinishCollecting(Duration start_unix_time);

 private:
  enum class GapPolicy { kStop, kAccept };

  Status CollectUntilFinishing(const std::filesystem::path& output_file);
  Status ReadNewBatches(const std::string& url, GapPolicy gap_policy);
  Status AppendPage(std::string_view page, GapPolicy gap_policy);
  uint64_t GetLastSequence() const;
  void SampleWallClock();
  Duration RemoveWallClockError(Duration unix_time) const;

  ClusterAccess controllers_;
  uint32_t shard_;
  std::vector<Duration> clock_offsets_;
  Duration page_timeout_;
  const Instant unix_epoch_ = ReadClock() - ReadUnixTime();
  // By wall-clock reading: what that clock had gained on the monotonic one since construction.
  std::map<Duration, Duration> wall_clock_errors_;
  HttpClient client_;
  FileDescriptor output_;
  std::vector<TimedBatch> batches_;  // Timed from the Unix epoch.
  std::atomic<bool> is_finishing_ = false;
  std::future<Status> result_;  // Last, because its thread uses the other members.
};

}  // namespace wavelength
