#include "store/store_peers.h"

#include <boost/json/parse.hpp>

#include "base/number_text.h"
#include "store/etcd_json.h"

namespace wavelength {
namespace {

constexpr Duration kStateTimeout = 1s;
constexpr Duration kDigestTimeout = 10s;

Result<StoreMemberState> DecodeState(const Result<HttpResponse>& response,
                                     const std::string& name) {
  using namespace etcd_json;
  if (!response) return response.error();
  boost::json::error_code ignored;
  const boost::json::value body = boost::json::parse(response->body, ignored);
  const boost::json::object& state = ToMessage(body);
  if (GetString(state, "name") != name) {
    return MakeError(ErrorCode::kUnavailable, "another server answers at its address");
  }
  return StoreMemberState{.name = name,
                          .position = {GetInteger(state, "term"), GetInteger(state, "index")},
                          .is_running = GetBool(state, "is_running"),
                          .is_failing = GetBool(state, "is_failing"),
                          .revision = GetInteger(state, "revision"),
                          .has_conflict = GetBool(state, "has_conflict"),
                          .is_defragmenting = GetBool(state, "is_defragmenting")};
}

}  // namespace

boost::json::value EncodeMemberState(const StoreMemberState& state) {
  return {{"name", state.name},
          {"term", std::to_string(state.position.term)},
          {"index", std::to_string(state.position.index)},
          {"is_running", state.is_running},
          {"is_failing", state.is_failing},
          {"is_leader", state.is_leader},
          {"revision", std::to_string(state.revision)},
          {"has_conflict", state.has_conflict},
          {"is_defragmenting", state.is_defragmenting}};
}

HttpResponse EncodeDigestResponse(std::optional<EtcdDigest> digest) {
  if (digest) return MakeTextResponse("text/plain", FormatHexWord(*digest));
  return MakeErrorResponse({ErrorCode::kNotFound, "no unused disk has this revision"});
}

StorePeers::StorePeers(const ClusterConfig& config, std::string own_name,
                       const std::shared_ptr<const TlsContext>& tls)
    : config_(config), own_name_(std::move(own_name)), http_(tls) {
  for (const StoreConfig& store : config.stores) {
    members_.emplace(store.name,
                     EtcdEndpoints{{FormatEtcdUrl(config, store, store.client_port)}, tls});
  }
}

PeerStates StorePeers::FetchOtherStates() {
  PeerStates peers;
  for (const StoreConfig& store : config_.stores) {
    if (store.name == own_name_) continue;
    const Result<StoreMemberState> state =
        DecodeState(http_.SendBlocking(config_.GetInternalUrl(store), {.target = kStoreStatePath},
                                       {.timeout = kStateTimeout}),
                    store.name);
    if (state) {
      peers.states.push_back(*state);
    } else if (peers.status) {
      peers.status = state.error().WithContext(store.name);
    }
  }
  return peers;
}

void StorePeers::RefreshRevisions(std::span<StoreMemberState> states) {
  const EtcdQuery query{.keys = {"/"}, .page_size = 1, .timeout = kStateTimeout};
  for (StoreMemberState& state : states) {
    if (!state.is_running) continue;
    if (const auto page = RunBlocking(members_.at(state.name).ReadPage(query)))
      state.revision = page->store_revision;
  }
}

Result<std::optional<EtcdDigest>> StorePeers::FetchDigest(const StoreMemberState& member,
                                                          EtcdRevision revision,
                                                          const std::stop_token& stop) {
  WL_ASSIGN_OR_RETURN(const StoreConfig* store,
                      FindConfigEntry(config_.stores, "store", member.name));
  const HttpRequest request{.target = fmt::format("{}?revision={}", kStoreDigestPath, revision)};
  WL_ASSIGN_OR_RETURN(
      const HttpResponse response,
      http_.SendBlocking(config_.GetInternalUrl(*store), request, {.timeout = kDigestTimeout}));
  if (response.status != 404) {
    WL_RETURN_IF_ERROR(CheckHttpStatus(response));
    return ParseHexWord(response.body);
  }
  if (!member.is_running) return std::nullopt;
  const Result<EtcdDigest> digest = ReadEtcdDigest(members_.at(member.name), revision, stop);
  if (digest) return *digest;
  // A member that is silent or has compacted `revision` must not keep the others from starting.
  if (!stop.stop_requested()) return std::nullopt;
  return digest.error();
}

}  // namespace wavelength
