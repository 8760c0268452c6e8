#include "protocol/redirecting_relays.h"

#include <algorithm>
#include <set>

namespace wavelength {
namespace {

// A player spends about 1 s on each relay that has failed, so it would stall before it tried more.
constexpr size_t kMaxOtherRelayCount = 3;

// Up to kMaxOtherRelayCount relays that are not on the path of `stream`. Each is in a further
// failure domain, as long as there is one.
std::vector<std::string> ChooseOtherRelays(const StreamReply& stream,
                                           std::vector<RedirectCandidate> relays) {
  std::set<std::string> domains;
  std::erase_if(relays, [&](const RedirectCandidate& relay) {
    const bool is_on_path = relay.url == stream.relay_url || relay.url == stream.backup_relay_url;
    if (is_on_path) domains.insert(relay.failure_domain);
    return is_on_path;
  });
  if (relays.empty()) return {};
  std::ranges::rotate(relays,
                      relays.begin() + static_cast<ptrdiff_t>(stream.stream_id % relays.size()));
  std::vector<std::string> urls;
  while (!relays.empty() && urls.size() < kMaxOtherRelayCount) {
    auto relay = std::ranges::find_if(relays, [&](const RedirectCandidate& candidate) {
      return candidate.failure_domain.empty() || !domains.contains(candidate.failure_domain);
    });
    if (relay == relays.end()) relay = relays.begin();
    domains.insert(relay->failure_domain);
    urls.push_back(std::move(relay->url));
    relays.erase(relay);
  }
  return urls;
}

}  // namespace

// The first is the stream's backup, which does not fail together with its relay. After any failed
// request hls.js takes the next, and never returns. So the stream's relay is last, and a short list
// repeats the first.
std::vector<std::string> ChooseRedirectingRelays(const StreamReply& stream,
                                                 std::vector<RedirectCandidate> own_relays,
                                                 const std::vector<std::string>& fallback_urls) {
  std::vector<std::string> urls = ChooseOtherRelays(stream, std::move(own_relays));
  if (!stream.backup_relay_url.empty()) urls.insert(urls.begin(), stream.backup_relay_url);
  if (!fallback_urls.empty()) {
    urls.insert(urls.begin() + std::min<ptrdiff_t>(std::ssize(urls), 2),
                fallback_urls[stream.stream_id % fallback_urls.size()]);
  }
  if (!urls.empty() && urls.size() <= 2) urls.push_back(urls[0]);
  if (!stream.relay_url.empty()) urls.push_back(stream.relay_url);
  return urls;
}

}  // namespace wavelength
