#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>
#include <string_view>

namespace wavelength {

// The IP addresses from which viewers with a stream have called. Before a TLS handshake, nothing
// else distinguishes a viewer without a session ticket from a new caller. It is only a hint: a
// stream that ends without a stop leaves its address, until newer ones replace it. Thread-safe.
class AdmittedAddresses {
 public:
  // Keeps at least the last `min_capacity` addresses, and at most twice as many.
  explicit AdmittedAddresses(size_t min_capacity = 400'000) : min_capacity_(min_capacity) {}

  void Add(std::string_view ip) {
    const std::lock_guard lock(mutex_);
    if (newer_hashes_.size() >= min_capacity_) {
      older_hashes_.swap(newer_hashes_);
      newer_hashes_.clear();
    }
    newer_hashes_.insert(HashAddress(ip));
  }

  void Remove(std::string_view ip) {
    const std::lock_guard lock(mutex_);
    newer_hashes_.erase(HashAddress(ip));
    older_hashes_.erase(HashAddress(ip));
  }

  bool Contains(std::string_view ip) const {
    const std::lock_guard lock(mutex_);
    return newer_hashes_.contains(HashAddress(ip)) || older_hashes_.contains(HashAddress(ip));
  }

 private:
  static size_t HashAddress(std::string_view ip) { return std::hash<std::string_view>()(ip); }

  const size_t min_capacity_;
  mutable std::mutex mutex_;
  boost::unordered_flat_set<size_t> newer_hashes_;
  boost::unordered_flat_set<size_t> older_hashes_;
};

}  // namespace wavelength
