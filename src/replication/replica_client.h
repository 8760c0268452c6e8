#pragma once

#include <stop_token>

#include "net/http_client.h"
#include "replication/replica_directory.h"
#include "replication/title_store.h"

namespace wavelength {

// Requests to the /v1/replicas routes of origins. Every method blocks. Thread-safe.
class ReplicaClient {
 public:
  ReplicaClient(std::string operator_token, std::shared_ptr<const TlsContext> tls)
      : operator_token_(std::move(operator_token)), http_(std::move(tls)) {}

  // Sends the files that the origin lacks from `directory`, and returns once its replica is
  // durable.
  Status UploadVersion(const std::string& origin_url, const pb::TitleManifest& manifest,
                       const std::filesystem::path& directory);

  // Installs `version` in `directory` from any of its origins that has intact files.
  Status DownloadVersion(const pb::VersionRecord& version, const OriginAddressMap& origins,
                         ReplicaDirectory& directory, const std::stop_token& stop = {});

  bool HasReplica(const std::string& origin_url, const pb::TitleManifest& manifest);

  // Any request with the operator token. Fails unless the status is 2xx.
  Result<HttpResponse> SendRequest(const std::string& url, HttpRequest request,
                                   const HttpCallOptions& options);

 private:
  // The origin installs the version if it can. Returns the files that it lacks.
  Result<pb::TitleManifest> OfferManifest(const std::string& origin_url,
                                          const pb::TitleManifest& manifest);
  Status DownloadFile(const std::string& origin_url, uint64_t version, const pb::TitleFile& file,
                      ReplicaDirectory& directory, const std::stop_token& stop);

  const std::string operator_token_;
  HttpClient http_;
};

}  // namespace wavelength
