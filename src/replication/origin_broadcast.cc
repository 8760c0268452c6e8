#include "replication/origin_broadcast.h"

#include "base/parallel_for.h"
#include "replication/replica_tokens.h"

namespace wavelength {
namespace {

constexpr size_t kThreadCount = 32;

}  // namespace

std::map<std::string, HttpResponse> SendToOrigins(ReplicationContext& context,
                                                  const OriginAddressMap& origins,
                                                  const HttpRequest& request, Duration timeout) {
  const std::vector<std::pair<std::string, pb::OriginAddress>> list(origins.begin(), origins.end());
  std::map<std::string, HttpResponse> responses;
  std::mutex mutex;
  RunInParallel(list.size(), kThreadCount, [&](size_t index) {
    const auto& [name, address] = list[index];
    HttpRequest authorized = request;
    AddBearerToken(authorized, context.client.tokens().GetCurrentToken());
    authorized.headers.Add(kWriteTokenHeader,
                           SignOriginToken(context.secret, OriginTokenKind::kWrite, name));
    Result<HttpResponse> response = context.client.http().SendBlocking(
        address.internal_url(), authorized, {.timeout = timeout});
    const std::scoped_lock lock(mutex);
    if (response) responses[name] = *std::move(response);
  });
  return responses;
}

Error MakeMissingCopyError() {
  return MakeError(
      ErrorCode::kUnavailable,
      "no origin has stored a copy of the change, so a loss of the store would undo it "
      "until an origin runs that is upgraded and not revoked");
}

}  // namespace wavelength
