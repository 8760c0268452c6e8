#include "replication/publisher.h"

#include <xxhash.h>

#include <deque>
#include <future>

#include "base/number_text.h"
#include "base/quoted_text.h"
#include "catalog/unicode_forms.h"
#include "replication/message_body.h"
#include "replication/replica_client.h"
#include "replication/replica_tokens.h"
#include "replication/store_backup.h"
#include "replication/title_manifest.h"

namespace wavelength {
namespace {

constexpr Duration kBackupTimeout = 5min;
constexpr Duration kBlockTimeout = 10s;
constexpr Duration kRestoreTimeout = 30min;
// A plan is replaced if one of its origins is drained or revoked during the upload.
constexpr int kMaxPlanCount = 3;

struct UploadOutcome {
  pb::VersionRecord version;
  std::vector<std::string> failed_origins;
};

ReplicaClient MakeReplicaClient(const ClusterAccess& cluster, const pb::UploadPlan& plan) {
  return {plan.upload_token().empty() ? cluster.operator_token : plan.upload_token(), cluster.tls};
}

std::string GetWriteToken(const pb::UploadPlan& plan, const pb::OriginAddress& origin) {
  const auto& tokens = plan.write_tokens_by_origin();
  return tokens.contains(origin.name()) ? tokens.at(origin.name()) : "";
}

void EraseOriginsWithoutMedia(const pb::VersionRecord& version, pb::UploadPlan& plan) {
  auto& origins = *plan.mutable_origins();
  const auto lacks_media = [&](const pb::OriginAddress& origin) {
    return std::ranges::count(version.origins(), origin.name()) == 0;
  };
  origins.erase(std::ranges::remove_if(origins, lacks_media).begin(), origins.end());
}

Result<std::string> FetchVerifiedFile(ReplicaClient& client, const pb::UploadPlan& plan,
                                      const pb::OriginAddress& origin, uint64_t version,
                                      const pb::TitleFile& file) {
  std::string contents;
  while (std::ssize(contents) < file.size_bytes()) {
    HttpRequest request{.target =
                            fmt::format("/v1/replicas/{}/{}?offset={}", FormatHexWord(version),
                                        file.name(), contents.size())};
    request.headers.Add(kWriteTokenHeader, GetWriteToken(plan, origin));
    WL_ASSIGN_OR_RETURN(
        const HttpResponse response,
        client.SendRequest(origin.public_url(), std::move(request), {.timeout = kBlockTimeout}));
    if (response.body.empty()) break;
    contents += response.body;
  }
  if (XXH3_64bits(contents.data(), contents.size()) == file.checksum()) return contents;
  return MakeError(ErrorCode::kDataLoss, "its checksum is not {}", FormatHexWord(file.checksum()));
}

// Uploads in parallel, and replaces each origin that fails with the next one of the plan, first
// from a site without a replica.
Result<UploadOutcome> UploadReplicas(ReplicaClient& client, const pb::UploadPlan& plan,
                                     const pb::TitleManifest& manifest,
                                     const std::filesystem::path& directory,
                                     const WarningListener& report_warning) {
  std::vector<pb::OriginAddress> candidates(plan.origins().begin(), plan.origins().end());
  std::map<std::string, int> replica_counts_by_site;  // Including the uploads in progress.
  std::deque<std::pair<pb::OriginAddress, std::future<Status>>> uploads;
  const auto start_next_upload = [&] {
    if (candidates.empty()) return;
    const auto origin = std::ranges::min_element(candidates, {}, [&](const auto& candidate) {
      return replica_counts_by_site[candidate.site()] > 0;
    });
    const std::string token = GetWriteToken(plan, *origin);
    uploads.emplace_back(*origin,
                         std::async(std::launch::async, &ReplicaClient::UploadVersion, &client,
                                    origin->public_url(), token, manifest, directory));
    ++replica_counts_by_site[origin->site()];
    candidates.erase(origin);
  };
  for (uint32_t count = 0; count < plan.replica_count(); ++count) start_next_upload();

  UploadOutcome outcome;
  *outcome.version.mutable_manifest() = manifest;
  std::string failures;
  for (; !uploads.empty(); uploads.pop_front()) {
    auto& [origin, upload] = uploads.front();
    if (const Status status = upload.get()) {
      outcome.version.add_origins(origin.name());
    } else {
      failures += fmt::format("; {}: {}", origin.name(), status.error().message);
      outcome.failed_origins.push_back(origin.name());
      --replica_counts_by_site[origin.site()];
      start_next_upload();
    }
  }
  const int stored_count = outcome.version.origins_size();
  const std::string title = QuoteText(manifest.title_id());
  if (std::cmp_less(stored_count, plan.replica_count())) {
    Error error = MakeError(ErrorCode::kUnavailable, "only {} of {} origins stored title {}{}",
                            stored_count, plan.replica_count(), title, failures);
    if (std::cmp_less(stored_count, plan.min_replica_count())) return error;
    report_warning(error.message);
  }
  const auto site_count = std::ranges::count_if(replica_counts_by_site,
                                                [](const auto& entry) { return entry.second > 0; });
  if (site_count == 1 && stored_count > 1 && replica_counts_by_site.size() > 1)
    report_warning(fmt::format("only one site stored title {}{}", title, failures));
  return outcome;
}

}  // namespace

Status PublishTitle(PublicationClient& client, const pb::TitleManifest& manifest,
                    const std::filesystem::path& directory, const LabelChange& label,
                    const WarningListener& report_warning, const PublishOptions& options) {
  WL_ASSIGN_OR_RETURN(const auto title, OpenTitleDirectory(directory));
  for (int plan_count = 1;; ++plan_count) {
    WL_ASSIGN_OR_RETURN(pb::UploadPlan plan, client.FetchUploadPlan());
    if (options.reuses_media) EraseOriginsWithoutMedia(client.initial_state().record, plan);
    ReplicaClient origins = MakeReplicaClient(client.cluster(), plan);
    WL_ASSIGN_OR_RETURN(UploadOutcome upload,
                        UploadReplicas(origins, plan, manifest, directory, report_warning));
    upload.version.mutable_label()->set_name(title->name());
    upload.version.mutable_label()->set_description(title->description());
    if (options.source) *upload.version.mutable_source() = *options.source;
    Status status = client.RecordVersion(upload.version, label, upload.failed_origins);
    if (status || status.error().code != ErrorCode::kConflict || plan_count == kMaxPlanCount)
      return status;
  }
}

Status DownloadTitleFiles(PublicationClient& client, const std::filesystem::path& directory) {
  const pb::VersionRecord& version = client.initial_state().record;
  WL_ASSIGN_OR_RETURN(pb::UploadPlan plan, client.FetchUploadPlan());
  EraseOriginsWithoutMedia(version, plan);
  ReplicaClient replica_client = MakeReplicaClient(client.cluster(), plan);
  // An origin that fails moves to the end, so that a silent one delays only one file.
  std::vector<pb::OriginAddress> origins(plan.origins().begin(), plan.origins().end());
  const auto download_file = [&](const pb::TitleFile& file) -> Status {
    std::string failures;
    for (size_t attempt = 0; attempt < origins.size(); ++attempt) {
      const Result<std::string> contents =
          FetchVerifiedFile(replica_client, plan, origins[0], version.manifest().version(), file);
      if (contents) return WriteFileAtomically(directory / file.name(), *contents, {.sync = false});
      failures += fmt::format("; {}: {}", origins[0].name(), contents.error().message);
      std::ranges::rotate(origins, origins.begin() + 1);
    }
    return MakeError(ErrorCode::kUnavailable, "no origin supplies {} of {}{}", file.name(),
                     DescribeVersion(version.manifest()), failures);
  };
  WL_RETURN_IF_ERROR(ValidateManifest(version.manifest()));
  for (const pb::TitleFile& file : version.manifest().files()) {
    if (!IsMediaFileName(file.name())) WL_RETURN_IF_ERROR(download_file(file));
  }
  return {};
}

Status RemoveTitle(const ClusterAccess& cluster, std::string_view title_id) {
  WL_ASSIGN_OR_RETURN(PublicationClient client,
                      PublicationClient::Open(cluster, std::string(title_id)));
  WL_RETURN_IF_ERROR(client.RemoveTitle());
  if (IsAscii(title_id)) return {};
  // Release 0.3.0 could publish one ID in several Unicode normalization forms.
  for (const std::string& form : {NormalizeToNfc(title_id), NormalizeToNfd(title_id)}) {
    WL_ASSIGN_OR_RETURN(PublicationClient other, PublicationClient::Open(cluster, form));
    const Publication& state = other.initial_state();
    if (state.version != 0 && state.title_id != client.initial_state().title_id)
      WL_RETURN_IF_ERROR(other.RemoveTitle());
  }
  return {};
}

Result<int> SaveBackupFile(const ClusterAccess& cluster, const std::filesystem::path& path) {
  if (std::error_code ignored; std::filesystem::exists(path, ignored)) {
    return MakeError(ErrorCode::kConflict, "{} already exists", path.native());
  }
  const HttpCallOptions options{.timeout = kBackupTimeout, .max_body_size = kMaxCatalogMessageSize};
  WL_ASSIGN_OR_RETURN(const std::string body,
                      ClusterClient(cluster).FetchBody({.target = "/v1/catalog/backup"}, options));
  WL_ASSIGN_OR_RETURN(const auto backup, ParseMessageBody<pb::StoreBackup>(body));
  WL_RETURN_IF_ERROR(WriteFileAtomically(path, EncodeBackupFile(backup)));
  return backup.titles_size();
}

Result<RestoreSummary> RestoreBackupFile(const ClusterAccess& cluster,
                                         const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(const std::string contents, ReadFile(path, kMaxCatalogMessageSize));
  const Result<pb::StoreBackup> backup = DecodeBackupFile(contents);
  if (!backup) return backup.error().WithContext(path.native());
  ClusterClient controllers(cluster);
  WL_ASSIGN_OR_RETURN(const std::string precondition, FenceEarlierRequests(controllers));
  HttpRequest request{.method = "POST",
                      .target = "/v1/catalog/restore?" + precondition,
                      .body = backup->SerializeAsString()};
  WL_ASSIGN_OR_RETURN(const std::string body,
                      controllers.FetchBody(std::move(request), {.timeout = kRestoreTimeout}));
  WL_ASSIGN_OR_RETURN(auto reply, ParseMessageBody<pb::RestoreReply>(body));
  return RestoreSummary{backup->titles_size(), std::move(reply)};
}

}  // namespace wavelength
