#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

namespace wavelength {

// The last entry of a Raft log, ordered as Raft orders candidates.
struct RaftPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const RaftPosition&) const = default;
};

// Reads the write-ahead log in an etcd data directory, because etcd reports nothing until it has a
// quorum. Returns zeros if it has no entry or snapshot; ignores an incomplete last record.
RaftPosition ReadLastRaftPosition(const std::filesystem::path& etcd_directory);

// `request` is etcd's InternalRaftRequest, or empty for another kind of entry.
using RaftEntryVisitor = std::function<void(uint64_t index, const std::string& request)>;

// Visits the entries from the start of the file that has entry `index`, in the order of writing. An
// entry replaces those of the same or a higher index, and a snapshot can leave a gap.
void VisitRaftEntries(const std::filesystem::path& etcd_directory, uint64_t index,
                      const RaftEntryVisitor& visit);

}  // namespace wavelength
