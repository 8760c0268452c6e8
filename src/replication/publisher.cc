#include "replication/publisher.h"

#include <spdlog/spdlog.h>

#include <future>

#include "base/quoted_text.h"
#include "replication/message_body.h"
#include "replication/replica_client.h"
#include "replication/store_backup.h"
#include "replication/title_manifest.h"

namespace wavelength {
namespace {

constexpr Duration kControllerTimeout = 30s;
constexpr Duration kRestoreTimeout = 30min;

Result<std::string> CallController(ClusterClient& controllers, HttpRequest request) {
  return controllers.FetchBody(std::move(request), {.timeout = kControllerTimeout});
}

template <typename Message>
Result<Message> FetchMessage(ClusterClient& controllers, std::string target) {
  WL_ASSIGN_OR_RETURN(const std::string body,
                      CallController(controllers, {.target = std::move(target)}));
  return ParseMessageBody<Message>(body);
}

std::string FormatPublicationPath(std::string_view title_id) {
  return "/v1/publications/" + EncodeUrlComponent(title_id);
}

// Uploads in parallel, and replaces each origin that fails with the next one of the plan.
Result<pb::VersionRecord> UploadReplicas(ReplicaClient& client, const pb::UploadPlan& plan,
                                         const pb::TitleManifest& manifest,
                                         const std::filesystem::path& directory) {
  pb::VersionRecord version;
  *version.mutable_manifest() = manifest;
  std::vector<std::future<Status>> uploads;
  const auto start_next_upload = [&] {
    if (std::ssize(uploads) == plan.origins_size()) return;
    const pb::OriginAddress& origin = plan.origins(static_cast<int>(uploads.size()));
    const auto& tokens = plan.write_tokens_by_origin();
    const std::string write_token = tokens.contains(origin.name()) ? tokens.at(origin.name()) : "";
    uploads.push_back(std::async(std::launch::async, &ReplicaClient::UploadVersion, &client,
                                 origin.public_url(), write_token, manifest, directory));
  };
  for (uint32_t count = 0; count < plan.replica_count(); ++count) start_next_upload();

  std::string failures;
  for (int index = 0; index < std::ssize(uploads); ++index) {
    if (const Status status = uploads[index].get()) {
      version.add_origins(plan.origins(index).name());
    } else {
      failures += fmt::format("; {}: {}", plan.origins(index).name(), status.error().message);
      start_next_upload();
    }
  }
  if (std::cmp_equal(version.origins_size(), plan.replica_count())) return version;
  Error error = MakeError(ErrorCode::kUnavailable, "only {} of {} origins stored title {}{}",
                          version.origins_size(), plan.replica_count(),
                          QuoteText(manifest.title_id()), failures);
  if (std::cmp_less(version.origins_size(), plan.min_replica_count())) return error;
  spdlog::warn("{}", error.message);
  return version;
}

}  // namespace

Status PublishTitle(const ClusterAccess& cluster, const std::filesystem::path& directory,
                    const std::optional<pb::TitleLabel>& label) {
  WL_ASSIGN_OR_RETURN(const pb::TitleManifest manifest, BuildTitleManifest(directory));
  const std::string path = FormatPublicationPath(manifest.title_id());
  ClusterClient controllers(cluster);
  WL_ASSIGN_OR_RETURN(const auto plan,
                      FetchMessage<pb::UploadPlan>(controllers, path + "/origins"));
  ReplicaClient origins(plan.upload_token().empty() ? cluster.operator_token : plan.upload_token(),
                        cluster.tls);
  WL_ASSIGN_OR_RETURN(auto version, UploadReplicas(origins, plan, manifest, directory));
  if (label) *version.mutable_label() = *label;
  WL_RETURN_IF_ERROR(CallController(
      controllers, {.method = "PUT", .target = path, .body = version.SerializeAsString()}));
  return {};
}

Status ChangeTitleLabel(const ClusterAccess& cluster, std::string_view title_id,
                        const pb::TitleLabel& label) {
  ClusterClient controllers(cluster);
  WL_RETURN_IF_ERROR(CallController(controllers, {.method = "PATCH",
                                                  .target = FormatPublicationPath(title_id),
                                                  .body = label.SerializeAsString()}));
  return {};
}

Status RemoveTitle(const ClusterAccess& cluster, std::string_view title_id) {
  ClusterClient controllers(cluster);
  WL_RETURN_IF_ERROR(
      CallController(controllers, {.method = "DELETE", .target = FormatPublicationPath(title_id)}));
  return {};
}

Result<int> SaveBackupFile(const ClusterAccess& cluster, const std::filesystem::path& path) {
  if (std::error_code ignored; std::filesystem::exists(path, ignored)) {
    return MakeError(ErrorCode::kConflict, "{} already exists", path.native());
  }
  ClusterClient controllers(cluster);
  WL_ASSIGN_OR_RETURN(const auto backup,
                      FetchMessage<pb::StoreBackup>(controllers, "/v1/catalog/backup"));
  WL_RETURN_IF_ERROR(WriteFileAtomically(path, EncodeBackupFile(backup)));
  return backup.titles_size();
}

Result<RestoreSummary> RestoreBackupFile(const ClusterAccess& cluster,
                                         const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(const std::string contents, ReadFile(path));
  const Result<pb::StoreBackup> backup = DecodeBackupFile(contents);
  if (!backup) return backup.error().WithContext(path.native());
  HttpRequest request{
      .method = "POST", .target = "/v1/catalog/restore", .body = backup->SerializeAsString()};
  WL_ASSIGN_OR_RETURN(
      const std::string body,
      ClusterClient(cluster).FetchBody(std::move(request), {.timeout = kRestoreTimeout}));
  WL_ASSIGN_OR_RETURN(auto reply, ParseMessageBody<pb::RestoreReply>(body));
  return RestoreSummary{backup->titles_size(), std::move(reply)};
}

}  // namespace wavelength
