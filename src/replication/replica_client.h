#pragma once

#include <stop_token>

#include "net/bearer_tokens.h"
#include "net/http_client.h"
#include "replication/media_excerpt.h"
#include "replication/origin_roster.h"
#include "replication/replica_directory.h"

namespace wavelength {

// Requests to the /v1/replicas routes of origins. Every method but FetchExcerpt
// blocks. Thread-safe.
class ReplicaClient {
 public:
  // Returns this node's token for reading from an origin.
  using ReadTokenSource = std::function<std::string(const pb::OriginAddress&)>;

  ReplicaClient(BearerTokens tokens, std::shared_ptr<const TlsContext> tls,
                ReadTokenSource get_read_token = &pb::OriginAddress::read_token)
      : tokens_(std::move(tokens)),
        get_read_token_(std::move(get_read_token)),
        http_(std::move(tls)) {}

  const BearerTokens& tokens() const { return tokens_; }
  HttpClient& http() { return http_; }

  // Sends the files that the origin lacks from `directory`, and returns once its replica is
  // durable.
  Status UploadVersion(const std::string& origin_url, const std::string& write_token,
                       const pb::TitleManifest& manifest, const std::filesystem::path& directory);

  // Installs or repairs `version` in `directory`. Each block may come from the damaged file that it
  // replaces or from any holder of the version, so no single copy needs to be intact.
  Status DownloadVersion(const pb::VersionRecord& version, const OriginAddressMap& origins,
                         ReplicaDirectory& directory, const std::stop_token& stop = {});

  // The contents of `file`, which the caller must verify.
  Result<std::string> FetchFile(uint64_t version, const pb::TitleFile& file,
                                const pb::OriginAddress& origin);

  Task<Result<std::string>> FetchExcerpt(const MediaExcerptQuery& query,
                                         const pb::OriginAddress& origin);

  // Whether the origin knows of no damage in its replica.
  bool HasReplica(const pb::OriginAddress& origin, const pb::TitleManifest& manifest);
  // The same, but it fails if `timeout` passes while the origin answers other requests.
  Result<bool> VerifyReplica(const pb::OriginAddress& origin, const pb::TitleManifest& manifest,
                             Duration timeout);

  // Whether the origin sends any response.
  bool IsReachable(const pb::OriginAddress& origin, const std::stop_token& stop = {},
                   std::optional<Duration> timeout = {});

  Result<pb::OriginInventory> FetchInventory(const pb::OriginAddress& origin);

  // Adds the origins' token to a request that has none. Fails unless the status is 2xx.
  Result<HttpResponse> SendRequest(const std::string& url, HttpRequest request,
                                   const HttpCallOptions& options);

 private:
  Result<HttpResponse> SendReadRequest(const pb::OriginAddress& origin, HttpRequest request,
                                       const HttpCallOptions& options);
  // Before it answers an offer, an origin reads each file whose inode has changed, as after a
  // `chown`. So `timeout` can be long, and the call is cancelled if the origin is not reachable.
  HttpCallOptions MakeOfferOptions(const std::string& origin_url, Duration timeout);
  // The origin installs the version if it can. Returns the files that it lacks.
  Result<pb::TitleManifest> OfferManifest(const std::string& origin_url,
                                          const std::string& write_token,
                                          const pb::TitleManifest& manifest);
  // Prefers `local`, and then `sources` in their order.
  Status DownloadFile(uint64_t version, const pb::TitleFile& file,
                      const Result<VerifyingReader>& local,
                      std::vector<const pb::OriginAddress*> sources, const IncomingFile& incoming,
                      const std::stop_token& stop);
  // Moves the source that has the bytes at `offset` to the front.
  Result<std::string> FetchBlock(uint64_t version, const std::string& name, Bytes offset,
                                 std::span<const pb::OriginAddress*> sources);

  const BearerTokens tokens_;
  const ReadTokenSource get_read_token_;
  HttpClient http_;
};

}  // namespace wavelength
