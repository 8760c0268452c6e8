#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

namespace wavelength {

// The last entry of a Raft log, ordered as Raft orders candidates.
struct RaftPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const RaftPosition&) const = default;
};

// Reads the write-ahead log in an etcd data directory, because etcd reports nothing until it has a
// quorum. Returns zeros if there is no readable entry; ignores an incomplete last record.
RaftPosition ReadLastRaftPosition(const std::filesystem::path& etcd_directory);

}  // namespace wavelength
