#pragma once

#include <atomic>
#include <filesystem>
#include <future>

#include "checker/history.h"
#include "net/cluster_client.h"

namespace wavelength {

// Copies one shard's audit record from its controllers while the cluster runs, because a fault may
// erase their disks. It uses a thread of its own.
class AuditCollector {
 public:
  // `output_file` gets the length-delimited batches. `clock_offsets` holds every offset that a
  // fault gives to a controller's wall clock.
  AuditCollector(ClusterAccess controllers, uint32_t shard, std::filesystem::path output_file,
                 std::vector<Duration> clock_offsets);
  ~AuditCollector() { is_finishing_ = true; }

  // Reads the rest of the log and returns all of it, timed from `start_unix_time`. Call once.
  Result<std::vector<TimedBatch>> FinishCollecting(Duration start_unix_time);

 private:
  enum class GapPolicy { kStop, kAccept };

  Status CollectUntilFinishing(const std::filesystem::path& output_file);
  Status ReadNewBatches(const std::string& url, GapPolicy gap_policy);
  Status AppendPage(std::string_view page, GapPolicy gap_policy);
  uint64_t GetLastSequence() const;
  Duration RemoveClockOffset(Duration leader_time) const;

  ClusterAccess controllers_;
  uint32_t shard_;
  std::vector<Duration> clock_offsets_;
  HttpClient client_;
  FileDescriptor output_;
  std::vector<TimedBatch> batches_;  // Timed from the Unix epoch.
  std::atomic<bool> is_finishing_ = false;
  std::future<Status> result_;  // Last, because its thread uses the other members.
};

}  // namespace wavelength
