#include "controller/driver/audit/audit_peer.h"

#include <google/protobuf/util/delimited_message_util.h>

#include "net/cluster_client.h"
#include "protocol/json_reader.h"

namespace wavelength {
namespace {

namespace protobuf = google::protobuf;

struct PeerClient {
  Result<std::string> FetchBody(std::string target) const {
    HttpRequest request{.target = std::move(target)};
    AddBearerToken(request, operator_token.GetCurrentToken());
    return client->FetchBody(request, {.timeout = 3s, .connect_timeout = 1s});
  }

  std::shared_ptr<ClusterClient> client;
  BearerTokens operator_token;
};

Result<LogPage> FetchLogPage(const PeerClient& peer, SequenceRange range) {
  const std::string target =
      fmt::format("/v1/log?local=1&after={}&before={}", range.begin - 1, range.end);
  WL_ASSIGN_OR_RETURN(const std::string body, peer.FetchBody(target));
  protobuf::io::ArrayInputStream stream(body.data(), static_cast<int>(body.size()));
  LogPage page;
  while (stream.ByteCount() < std::ssize(body)) {
    auto batch = std::make_shared<pb::LogBatch>();
    if (!protobuf::util::ParseDelimitedFromZeroCopyStream(batch.get(), &stream, nullptr)) {
      return MakeError(ErrorCode::kDataLoss, "{} returned a malformed batch", target);
    }
    page.batches.push_back(std::move(batch));
  }
  return page;
}

Result<ArchiveState> FetchArchiveState(const PeerClient& peer) {
  WL_ASSIGN_OR_RETURN(const std::string text, peer.FetchBody(kArchiveStatePath));
  JsonReader body(text);
  const auto get_sequence = [&](std::string_view key) -> uint64_t {
    return body.GetInteger(key, 0, INT64_MAX).value_or(0);
  };
  return ArchiveState{{get_sequence("synced_begin"), get_sequence("synced_end")},
                      get_sequence("end"),
                      get_sequence("first_retained")};
}

}  // namespace

boost::json::object EncodeArchiveState(const ArchiveState& state) {
  return {{"synced_begin", state.synced_sequences.begin},
          {"synced_end", state.synced_sequences.end},
          {"end", state.end_sequence},
          {"first_retained", state.first_retained_sequence}};
}

AuditPeer ConnectAuditPeer(std::string url, BearerTokens operator_token,
                           std::shared_ptr<const TlsContext> tls) {
  ClusterAccess access{.controller_urls = {std::move(url)}, .tls = std::move(tls)};
  const PeerClient client{std::make_shared<ClusterClient>(std::move(access)),
                          std::move(operator_token)};
  return {std::bind_front(FetchLogPage, client), std::bind_front(FetchArchiveState, client)};
}

}  // namespace wavelength
