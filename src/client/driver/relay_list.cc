#include "client/driver/relay_list.h"

#include <boost/json/parse.hpp>
#include <map>
#include <mutex>

#include "protocol/path_timing.h"

namespace wavelength {
namespace {

// Three round trips and a lost handshake. A paused controller delays the next one by this much.
constexpr Duration kFetchTimeout = 2 * kHandshakeRetransmissionTimeout;
// A relay that an operator adds gets its share of the calls after about this time. A relay that has
// left costs a hedge at most, so an older list is still used.
constexpr Duration kRelayListLifetime = 5min;

struct RelayListCache {
  struct Entry {
    RelayList relays;
    Instant fetch_time;
  };

  std::mutex mutex;
  std::map<std::pair<std::vector<std::string>, std::string>, Entry> entries;
};

// Never destroyed, because a player's thread can outlive the static objects.
RelayListCache& GetRelayListCache() {
  static auto* const cache = new RelayListCache();
  return *cache;
}

const boost::json::value* FindMember(const boost::json::value& value, std::string_view name) {
  return value.is_object() ? value.get_object().if_contains(name) : nullptr;
}

Result<std::vector<std::string>> DecodeRelayUrls(const boost::json::value& body,
                                                 std::string_view key) {
  const boost::json::value* relays = FindMember(body, key);
  if (relays == nullptr || !relays->is_array()) {
    return MakeInvalidArgument("the reply to GET /v1/relays has no array \"{}\"", key);
  }
  std::vector<std::string> urls;
  for (const boost::json::value& relay : relays->get_array()) {
    const boost::json::value* url = FindMember(relay, "url");
    if (url == nullptr || !url->is_string()) {
      return MakeInvalidArgument("a relay in the reply to GET /v1/relays has no string \"url\"");
    }
    WL_ASSIGN_OR_RETURN(const UrlParts parts, SplitUrl(url->get_string()));
    urls.push_back(parts.base_url + GetPathPrefix(parts));
  }
  return urls;
}

Result<RelayList> DecodeRelayList(const HttpResponse& response) {
  WL_RETURN_IF_ERROR(CheckHttpStatus(response));
  boost::system::error_code error;
  const boost::json::value body = boost::json::parse(response.body, error);
  RelayUrls urls;
  WL_ASSIGN_OR_RETURN(urls.own, DecodeRelayUrls(body, "relays"));
  if (constexpr std::string_view kKey = "fallback_relays"; FindMember(body, kKey) != nullptr) {
    WL_ASSIGN_OR_RETURN(urls.fallback, DecodeRelayUrls(body, kKey));
  }
  return RelayList(std::make_shared<const RelayUrls>(std::move(urls)));
}

}  // namespace

Task<Result<RelayList>> FetchRelayList(HttpClient& client, std::string base_url,
                                       std::string region) {
  HttpRequest request{.target = "/v1/relays"};
  if (!region.empty()) request.target += "?region=" + EncodeUrlComponent(region);
  const HttpCallOptions options{.timeout = kFetchTimeout, .max_body_size = 1_MiB};
  WL_CO_ASSIGN_OR_RETURN(const HttpResponse response,
                         co_await client.Send(base_url, request, options));
  co_return DecodeRelayList(response);
}

Task<Result<RelayList>> FetchRelayList(HttpClient& client, const ClusterAccess& cluster,
                                       std::string region) {
  Result<RelayList> relays = Error();
  for (const std::string& url : cluster.controller_urls) {
    relays = co_await FetchRelayList(client, url, region);
    if (relays) break;
  }
  co_return relays;
}

CachedRelayList FindCachedRelayList(const ClusterAccess& cluster, const std::string& region) {
  RelayListCache& cache = GetRelayListCache();
  const std::lock_guard lock(cache.mutex);
  const auto entry = cache.entries.find({cluster.controller_urls, region});
  if (entry == cache.entries.end()) return {};
  return {entry->second.relays, ReadClock() - entry->second.fetch_time > kRelayListLifetime};
}

void CacheRelayList(const ClusterAccess& cluster, const std::string& region, RelayList relays) {
  RelayListCache& cache = GetRelayListCache();
  const std::lock_guard lock(cache.mutex);
  cache.entries[{cluster.controller_urls, region}] = {std::move(relays), ReadClock()};
}

}  // namespace wavelength
