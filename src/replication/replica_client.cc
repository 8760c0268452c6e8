#include "replication/replica_client.h"

#include <random>

#include "base/number_text.h"
#include "replication/file_type.h"
#include "replication/message_body.h"
#include "replication/replica_tokens.h"
#include "replication/title_manifest.h"
#include "replication/title_record.h"

namespace wavelength {
namespace {

constexpr Duration kRequestTimeout = 5s;
// An origin verifies and syncs an uploaded file before it responds.
constexpr Rate kMinDiskRate = 40_Mbps;
// Covers the bytes that are still on a slow path after the last write.
constexpr Duration kUploadTimeout = 30s;
constexpr Duration kProbeInterval = 500ms;
constexpr Duration kInventoryTimeout = 20s;
constexpr Bytes kLocalReadSize = 256_KiB;

std::string FormatReplicaPath(uint64_t version) { return "/v1/replicas/" + FormatHexWord(version); }

HttpRequest MakeManifestOffer(const pb::TitleManifest& manifest) {
  return {.method = "PUT",
          .target = FormatReplicaPath(manifest.version()),
          .body = manifest.SerializeAsString()};
}

}  // namespace

Status ReplicaClient::UploadVersion(const std::string& origin_url, const std::string& write_token,
                                    const pb::TitleManifest& manifest,
                                    const std::filesystem::path& directory) {
  WL_ASSIGN_OR_RETURN(pb::TitleManifest missing, OfferManifest(origin_url, write_token, manifest));
  if (missing.files().empty()) return {};
  for (const pb::TitleFile& file : missing.files()) {
    HttpRequest request{
        .method = "PUT",
        .target = fmt::format("{}/{}?checksum={}", FormatReplicaPath(manifest.version()),
                              file.name(), FormatHexWord(file.checksum()))};
    request.headers.Add(kWriteTokenHeader, write_token);
    WL_ASSIGN_OR_RETURN(request.file, FileBody::Open(directory / file.name()));
    const Duration timeout = kUploadTimeout + Bytes(file.size_bytes()) / kMinDiskRate;
    WL_RETURN_IF_ERROR(SendRequest(origin_url, request, {.timeout = timeout}));
  }
  WL_ASSIGN_OR_RETURN(missing, OfferManifest(origin_url, write_token, manifest));
  if (missing.files().empty()) return {};
  return MakeError(ErrorCode::kUnavailable, "the origin lost the upload of {}",
                   missing.files(0).name());
}

Status ReplicaClient::DownloadVersion(const pb::VersionRecord& version,
                                      const OriginAddressMap& origins, ReplicaDirectory& directory,
                                      const std::stop_token& stop) {
  const pb::TitleManifest& manifest = version.manifest();
  WL_RETURN_IF_ERROR(ValidateManifest(manifest));
  std::vector<const pb::OriginAddress*> sources;
  for (const std::string& name : ListHolders(version)) {
    if (const auto origin = origins.find(name); origin != origins.end())
      sources.push_back(&origin->second);
  }
  // Spreads titles over their sources. A repeated attempt can thus begin with another.
  std::ranges::shuffle(sources, std::mt19937(std::random_device()()));
  std::ranges::stable_partition(sources, [&](const pb::OriginAddress* source) {
    return HasIntactReplica(version, source->name());
  });

  directory.StageSharedMedia(manifest);
  for (const pb::TitleFile& file : directory.ListMissingFiles(manifest)) {
    const std::filesystem::path path = directory.GetPath(manifest.version()) / file.name();
    WL_RETURN_IF_ERROR(RemoveIfOtherType(path, std::filesystem::file_type::regular));
    const auto existing = std::make_shared<ReplicaFile>(path, file);
    // If only the block checksums are damaged, this corrects them.
    std::ignore = existing->VerifyContents([&](Bytes) { return CheckNotStopping(stop); });
    WL_ASSIGN_OR_RETURN(const IncomingFile incoming, directory.CreateIncomingFile());
    WL_RETURN_IF_ERROR(
        DownloadFile(manifest.version(), file, existing->Open(), sources, incoming, stop));
    WL_RETURN_IF_ERROR(directory.StageFile(incoming, manifest.version(), file));
  }
  return directory.InstallVersion(manifest);
}

Result<std::string> ReplicaClient::FetchFile(uint64_t version, const pb::TitleFile& file,
                                             const pb::OriginAddress& origin) {
  std::array sources{&origin};
  std::string contents;
  while (std::ssize(contents) < file.size_bytes()) {
    WL_ASSIGN_OR_RETURN(const std::string block,
                        FetchBlock(version, file.name(), Bytes(std::ssize(contents)), sources));
    contents += block;
  }
  return contents;
}

bool ReplicaClient::HasReplica(const pb::OriginAddress& origin, const pb::TitleManifest& manifest) {
  const Result<bool> is_intact = VerifyReplica(origin, manifest, kRequestTimeout);
  return is_intact && *is_intact;
}

Result<bool> ReplicaClient::VerifyReplica(const pb::OriginAddress& origin,
                                          const pb::TitleManifest& manifest, Duration timeout) {
  const Instant deadline = ReadClock() + timeout;
  const Result<HttpResponse> response = SendReadRequest(
      origin, MakeManifestOffer(manifest), MakeOfferOptions(origin.internal_url(), timeout));
  if (!response && ReadClock() >= deadline) {
    return MakeError(ErrorCode::kUnavailable, "{} is still verifying {}", origin.name(),
                     DescribeVersion(manifest));
  }
  if (!response) return false;
  const auto missing = ParseMessageBody<pb::TitleManifest>(response->body);
  return missing && missing->files().empty();
}

HttpCallOptions ReplicaClient::MakeOfferOptions(const std::string& origin_url, Duration timeout) {
  pb::OriginAddress origin;
  origin.set_internal_url(origin_url);
  auto is_silent = [this, origin, probe_time = ReadClock() + kProbeInterval]() mutable {
    if (ReadClock() < probe_time) return false;
    const bool is_reachable = IsReachable(origin);
    probe_time = ReadClock() + kProbeInterval;
    return !is_reachable;
  };
  return {.timeout = timeout, .is_cancelled = std::move(is_silent)};
}

bool ReplicaClient::IsReachable(const pb::OriginAddress& origin, const std::stop_token& stop,
                                std::optional<Duration> timeout) {
  const HttpCallOptions options{.timeout = timeout.value_or(kRequestTimeout),
                                .is_cancelled = [&] { return stop.stop_requested(); }};
  return http_.SendBlocking(origin.internal_url(), {.target = "/healthz"}, options).has_value();
}

Result<pb::OriginInventory> ReplicaClient::FetchInventory(const pb::OriginAddress& origin) {
  WL_ASSIGN_OR_RETURN(
      const HttpResponse response,
      SendReadRequest(origin, {.target = "/v1/inventory"},
                      {.timeout = kInventoryTimeout, .max_body_size = kMaxCatalogMessageSize}));
  return ParseMessageBody<pb::OriginInventory>(response.body);
}

Task<Result<std::string>> ReplicaClient::FetchExcerpt(const MediaExcerptQuery& query,
                                                      const pb::OriginAddress& origin) {
  HttpRequest request{.target = query.FormatTarget()};
  request.headers.Add(kReadTokenHeader, get_read_token_(origin));
  AddBearerToken(request, tokens_.GetCurrentToken());
  // A player waits for the reply, and another origin may be faster.
  const HttpCallOptions options{.timeout = 2s + query.size / kMinDiskRate, .connect_timeout = 1s};
  WL_CO_ASSIGN_OR_RETURN(HttpResponse response,
                         co_await http_.Send(origin.internal_url(), request, options));
  WL_CO_RETURN_IF_ERROR(CheckHttpStatus(response));
  co_return std::move(response.body);
}

Result<HttpResponse> ReplicaClient::SendRequest(const std::string& url, HttpRequest request,
                                                const HttpCallOptions& options) {
  if (GetBearerToken(request).empty()) AddBearerToken(request, tokens_.GetCurrentToken());
  WL_ASSIGN_OR_RETURN(HttpResponse response, http_.SendBlocking(url, request, options));
  WL_RETURN_IF_ERROR(CheckHttpStatus(response));
  return response;
}

Result<HttpResponse> ReplicaClient::SendReadRequest(const pb::OriginAddress& origin,
                                                    HttpRequest request,
                                                    const HttpCallOptions& options) {
  request.headers.Add(kReadTokenHeader, get_read_token_(origin));
  return SendRequest(origin.internal_url(), std::move(request), options);
}

Result<pb::TitleManifest> ReplicaClient::OfferManifest(const std::string& origin_url,
                                                       const std::string& write_token,
                                                       const pb::TitleManifest& manifest) {
  HttpRequest request = MakeManifestOffer(manifest);
  request.headers.Add(kWriteTokenHeader, write_token);
  Duration timeout = kUploadTimeout;
  for (const pb::TitleFile& file : manifest.files())
    timeout += Bytes(file.size_bytes()) / kMinDiskRate;
  WL_ASSIGN_OR_RETURN(const HttpResponse response,
                      SendRequest(origin_url, request, MakeOfferOptions(origin_url, timeout)));
  return ParseMessageBody<pb::TitleManifest>(response.body);
}

Status ReplicaClient::DownloadFile(uint64_t version, const pb::TitleFile& file,
                                   const Result<VerifyingReader>& local,
                                   std::vector<const pb::OriginAddress*> sources,
                                   const IncomingFile& incoming, const std::stop_token& stop) {
  const Bytes size(file.size_bytes());
  for (Bytes offset; offset < size;) {
    WL_RETURN_IF_ERROR(CheckNotStopping(stop));
    std::string block;
    if (local)
      block = local->ReadIntactPrefix(offset, std::min(size - offset, kLocalReadSize)).bytes;
    if (block.empty()) {
      WL_ASSIGN_OR_RETURN(block, FetchBlock(version, file.name(), offset, sources));
    }
    WL_RETURN_IF_ERROR(WriteAll(incoming.descriptor.get(), block));
    offset += Bytes(std::ssize(block));
  }
  return {};
}

Result<std::string> ReplicaClient::FetchBlock(uint64_t version, const std::string& name,
                                              Bytes offset,
                                              std::span<const pb::OriginAddress*> sources) {
  const HttpRequest request{
      .target = fmt::format("{}/{}?offset={}", FormatReplicaPath(version), name, offset.count())};
  std::string failures;
  for (const pb::OriginAddress*& source : sources) {
    Result<HttpResponse> block = SendReadRequest(*source, request, {.timeout = kRequestTimeout});
    if (block && !block->body.empty()) {
      std::swap(source, sources.front());
      return std::move(block->body);
    }
    failures +=
        fmt::format("; {}: {}", source->name(), block ? "truncated" : block.error().message);
  }
  return MakeError(ErrorCode::kUnavailable, "no origin supplies offset {} of {}{}", offset.count(),
                   name, failures);
}

}  // namespace wavelength
