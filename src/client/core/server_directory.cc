#include "client/core/server_directory.h"

#include <algorithm>

namespace wavelength {
namespace {

// Two relays outlast the failure of any one, so a single failure sends no call to a controller.
constexpr size_t kRelayCountPerCall = 2;

void AppendServer(CallServer server, std::vector<CallServer>& servers) {
  if (std::ranges::find(servers, server) == servers.end()) servers.push_back(std::move(server));
}

// Appends relays until `servers` has `server_count` elements.
void AppendRelays(const RelayUrls& relays, const CallRoute& route, size_t server_count,
                  Random& random, std::vector<CallServer>& servers) {
  const auto append_relay = [&](const std::string& url) {
    const bool is_suspect = route.is_stream_relay_suspect && url == route.stream_relay_url;
    if (!url.empty() && !is_suspect && servers.size() < server_count) {
      AppendServer({.relay_url = url}, servers);
    }
  };
  // A partial Fisher-Yates shuffle: the clients of a failed relay must not all turn to one other.
  const auto draw_relays = [&](const std::vector<std::string>& urls) {
    if (servers.size() >= server_count) return;
    std::vector<const std::string*> candidates;
    candidates.reserve(urls.size());
    for (const std::string& url : urls) candidates.push_back(&url);
    for (; !candidates.empty() && servers.size() < server_count; candidates.pop_back()) {
      std::swap(candidates[random.DrawIndex(candidates.size())], candidates.back());
      append_relay(*candidates.back());
    }
  };
  append_relay(route.stream_relay_url);
  append_relay(route.backup_relay_url);
  // If neither the stream's relay nor its backup answers, their whole region may have failed.
  if (route.is_stream_relay_suspect) draw_relays(relays.fallback);
  draw_relays(relays.own);
  draw_relays(relays.fallback);
}

}  // namespace

std::vector<CallServer> OrderServers(const ServerDirectory& directory, const CallRoute& route,
                                     Random& random) {
  std::vector<CallServer> servers;
  if (directory.has_relays()) {
    if (route.first_server) servers.push_back(*route.first_server);
    AppendRelays(*directory.relays, route, kRelayCountPerCall, random, servers);
  }
  for (size_t offset = 0; offset < directory.controller_count; ++offset) {
    const size_t index = directory.preferred_controller_index + offset;
    AppendServer({.controller_index = index % directory.controller_count}, servers);
    // If that controller has failed too, a third relay mostly spares the next one a handshake.
    if (offset == 0 && route.is_stream_relay_suspect && directory.has_relays())
      AppendRelays(*directory.relays, route, servers.size() + 1, random, servers);
  }
  if (route.defers_second_relay && servers.size() > 1 && servers[1].is_relay()) {
    std::rotate(servers.begin() + 1, servers.begin() + 2, servers.end());
  }
  if (directory.has_relays() && !route.stream_relay_url.empty()) {
    AppendServer({.relay_url = route.stream_relay_url}, servers);
  }
  return servers;
}

}  // namespace wavelength
