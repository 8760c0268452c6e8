#pragma once

#include <deque>
#include <optional>

#include "base/units.h"

namespace wavelength {

// A client's idle connections to one server. Destroying a `Connection` closes it. Not thread-safe.
template <typename Connection>
class IdleConnections {
 public:
  static constexpr size_t kMaxCount = 2048;
  // For the most recently used connection. It is below the idle timeout of this project's servers.
  static constexpr Duration kMaxIdleTime = 20s;
  // For the others. A burst of calls opens them, and each holds a descriptor in the server.
  static constexpr Duration kMaxSurplusIdleTime = 2s;

  void Add(Connection connection, Instant now) {
    entries_.push_back({std::move(connection), now});
    if (entries_.size() > kMaxCount) entries_.pop_front();
  }

  std::optional<Connection> TakeNewest() {
    if (entries_.empty()) return std::nullopt;
    Connection connection = std::move(entries_.back().connection);
    entries_.pop_back();
    return connection;
  }

  void CloseExpired(Instant now, Duration max_idle_time = kMaxIdleTime) {
    while (!entries_.empty() && now - entries_.front().last_use_time >
                                    (entries_.size() > 1 ? kMaxSurplusIdleTime : max_idle_time)) {
      entries_.pop_front();
    }
  }

 private:
  struct Entry {
    Connection connection;
    Instant last_use_time;
  };

  std::deque<Entry> entries_;  // Oldest first.
};

}  // namespace wavelength
