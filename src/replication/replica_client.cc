#include "replication/replica_client.h"

#include "base/number_text.h"
#include "replication/message_body.h"
#include "replication/title_manifest.h"

namespace wavelength {
namespace {

constexpr Duration kRequestTimeout = 5s;
// An origin verifies and syncs an uploaded file before it responds.
constexpr Rate kMinDiskRate = 40_Mbps;

std::string FormatReplicaPath(uint64_t version) { return "/v1/replicas/" + FormatHexWord(version); }

}  // namespace

Status ReplicaClient::UploadVersion(const std::string& origin_url,
                                    const pb::TitleManifest& manifest,
                                    const std::filesystem::path& directory) {
  WL_ASSIGN_OR_RETURN(pb::TitleManifest missing, OfferManifest(origin_url, manifest));
  for (const pb::TitleFile& file : missing.files()) {
    HttpRequest request{
        .method = "PUT",
        .target = fmt::format("{}/{}?checksum={}", FormatReplicaPath(manifest.version()),
                              file.name(), FormatHexWord(file.checksum()))};
    WL_ASSIGN_OR_RETURN(request.file, FileBody::Open(directory / file.name()));
    const Duration timeout = kRequestTimeout + Bytes(file.size_bytes()) / kMinDiskRate;
    WL_RETURN_IF_ERROR(SendRequest(origin_url, request, {.timeout = timeout}));
  }
  WL_ASSIGN_OR_RETURN(missing, OfferManifest(origin_url, manifest));
  if (missing.files().empty()) return {};
  return MakeError(ErrorCode::kUnavailable, "the origin lost the upload of {}",
                   missing.files(0).name());
}

Status ReplicaClient::DownloadVersion(const pb::VersionRecord& version,
                                      const OriginAddressMap& origins, ReplicaDirectory& directory,
                                      const std::stop_token& stop) {
  const pb::TitleManifest& manifest = version.manifest();
  WL_RETURN_IF_ERROR(ValidateManifest(manifest));
  const int source_count = version.origins_size();
  uint64_t source_index = manifest.version() >> 1;  // Spreads titles over their sources.
  for (const pb::TitleFile& file : directory.ListMissingFiles(manifest)) {
    Status status = MakeError(ErrorCode::kUnavailable, "no registered origin holds it");
    for (int attempt = 0; attempt < source_count; ++attempt, ++source_index) {
      const auto source =
          origins.find(version.origins(static_cast<int>(source_index % source_count)));
      if (source == origins.end()) continue;
      status =
          DownloadFile(source->second.internal_url(), manifest.version(), file, directory, stop);
      if (status) break;
      status = status.error().WithContext(source->first);
    }
    if (!status) return status;
  }
  return directory.InstallVersion(manifest);
}

bool ReplicaClient::HasReplica(const std::string& origin_url, const pb::TitleManifest& manifest) {
  const Result<pb::TitleManifest> missing = OfferManifest(origin_url, manifest);
  return missing && missing->files().empty();
}

Result<HttpResponse> ReplicaClient::SendRequest(const std::string& url, HttpRequest request,
                                                const HttpCallOptions& options) {
  if (GetBearerToken(request).empty()) AddBearerToken(request, tokens_.GetCurrentToken());
  WL_ASSIGN_OR_RETURN(HttpResponse response, http_.SendBlocking(url, request, options));
  WL_RETURN_IF_ERROR(CheckHttpStatus(response));
  return response;
}

Result<pb::TitleManifest> ReplicaClient::OfferManifest(const std::string& origin_url,
                                                       const pb::TitleManifest& manifest) {
  const HttpRequest request{.method = "PUT",
                            .target = FormatReplicaPath(manifest.version()),
                            .body = manifest.SerializeAsString()};
  WL_ASSIGN_OR_RETURN(const HttpResponse response,
                      SendRequest(origin_url, request, {.timeout = kRequestTimeout}));
  return ParseMessageBody<pb::TitleManifest>(response.body);
}

Status ReplicaClient::DownloadFile(const std::string& origin_url, uint64_t version,
                                   const pb::TitleFile& file, ReplicaDirectory& directory,
                                   const std::stop_token& stop) {
  WL_ASSIGN_OR_RETURN(const IncomingFile incoming, directory.CreateIncomingFile());
  for (int64_t offset = 0; offset < file.size_bytes();) {
    if (stop.stop_requested()) return MakeError(ErrorCode::kUnavailable, "the node is stopping");
    const HttpRequest request{
        .target = fmt::format("{}/{}?offset={}", FormatReplicaPath(version), file.name(), offset)};
    WL_ASSIGN_OR_RETURN(const HttpResponse block,
                        SendRequest(origin_url, request, {.timeout = kRequestTimeout}));
    if (block.body.empty()) break;  // The source is truncated, so verification fails.
    WL_RETURN_IF_ERROR(WriteAll(incoming.descriptor.get(), block.body));
    offset += std::ssize(block.body);
  }
  return directory.StageFile(incoming, version, file);
}

}  // namespace wavelength
