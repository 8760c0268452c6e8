#pragma once

#include <stop_token>

#include "net/bearer_tokens.h"
#include "net/http_client.h"
#include "replication/replica_directory.h"
#include "replication/title_store.h"

namespace wavelength {

// Requests to the /v1/replicas routes of origins. Every method blocks. Thread-safe.
class ReplicaClient {
 public:
  ReplicaClient(BearerTokens tokens, std::shared_ptr<const TlsContext> tls)
      : tokens_(std::move(tokens)), http_(std::move(tls)) {}

  const BearerTokens& tokens() const { return tokens_; }

  // Sends the files that the origin lacks from `directory`, and returns once its replica is
  // durable.
  Status UploadVersion(const std::string& origin_url, const pb::TitleManifest& manifest,
                       const std::filesystem::path& directory);

  // Installs `version` in `directory` from any of its origins that has intact files.
  Status DownloadVersion(const pb::VersionRecord& version, const OriginAddressMap& origins,
                         ReplicaDirectory& directory, const std::stop_token& stop = {});

  bool HasReplica(const std::string& origin_url, const pb::TitleManifest& manifest);

  // Adds the origins' token to a request that has none. Fails unless the status is 2xx.
  Result<HttpResponse> SendRequest(const std::string& url, HttpRequest request,
                                   const HttpCallOptions& options);

 private:
  // The origin installs the version if it can. Returns the files that it lacks.
  Result<pb::TitleManifest> OfferManifest(const std::string& origin_url,
                                          const pb::TitleManifest& manifest);
  Status DownloadFile(const std::string& origin_url, uint64_t version, const pb::TitleFile& file,
                      ReplicaDirectory& directory, const std::stop_token& stop);

  const BearerTokens tokens_;
  HttpClient http_;
};

}  // namespace wavelength
