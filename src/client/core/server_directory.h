#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "base/units.h"

namespace wavelength {

// The base URLs of the relays that accept the calls of a region's viewers.
struct RelayUrls {
  std::vector<std::string> own;
  std::vector<std::string> fallback;  // Of the region's fallback regions.
};

// It is immutable, so that many clients can share one.
using RelayList = std::shared_ptr<const RelayUrls>;

// The servers that accept one client's calls.
struct ServerDirectory {
  // Without a relay, every call goes to a controller.
  bool has_relays() const { return relays && !(relays->own.empty() && relays->fallback.empty()); }

  size_t controller_count = 1;
  size_t preferred_controller_index = 0;
  RelayList relays;  // May be null.
  // If true, the client requests a new list after its first answered call.
  bool is_relay_list_stale = false;
};

// A relay, or else a controller.
struct CallServer {
  bool is_relay() const { return !relay_url.empty(); }
  bool operator==(const CallServer&) const = default;

  std::string relay_url;
  size_t controller_index = 0;
};

// What a client's stream implies for the servers of one call. Any member may be empty.
struct CallRoute {
  std::optional<CallServer> first_server;  // It precedes all others.
  std::string stream_relay_url;
  std::string backup_relay_url;
  bool is_stream_relay_suspect = false;  // It has failed or is silent, so it follows all others.
  bool defers_second_relay = false;      // It follows the controllers.
  // The first server has just sent data or a reply, so its first hedge waits like a later one.
  bool is_first_server_alive = false;
  // How long the first server has left an earlier call unanswered. The first hedge is that much
  // earlier.
  Duration first_server_silence{};
};

// Returns the servers in the order in which a call tries them: two relays, then every controller.
// Relays that `route` does not name are drawn uniformly, so that clients spread over a region. A
// fallback relay is drawn if the region has too few, or if the stream's relay is suspect.
std::vector<CallServer> OrderServers(const ServerDirectory& directory, const CallRoute& route,
                                     Random& random);

}  // namespace wavelength
