#include "replication/replica_server.h"

#include <thread>

#include "base/number_text.h"
#include "replication/media_excerpt.h"
#include "replication/message_body.h"
#include "replication/title_manifest.h"

namespace wavelength {
namespace {

constexpr Bytes kMaxFileSize = 1024_GiB;
constexpr Bytes kMinBlockSize = 16_KiB;
constexpr Bytes kMaxBlockSize = 4_MiB;
constexpr Duration kBlockInterval = 40ms;
// On a fully reserved link, copies use a third of the slack.
constexpr double kMinEgressFraction = 0.01;
constexpr double kUnreservedEgressFraction = 0.25;

// Validates the path of a file, and returns its version.
Result<uint64_t> ParseFilePath(const ServerRequest& request) {
  WL_RETURN_IF_ERROR(ValidateTitleFileName(request.path_parameters[1]));
  return ParseHash(request.path_parameters[0]);
}

}  // namespace

ReplicaServer::ReplicaServer(ReplicationContext& context, PublicationLog& log,
                             const OriginConfig& origin)
    : context_(context),
      origin_name_(origin.name),
      directory_(context.directory),
      log_(log),
      revocations_(origin.data_directory),
      min_copy_rate_(std::max(origin.egress.ScaleBy(kMinEgressFraction), 100_kbps)) {
  SetUnreservedEgress(origin.egress);
}

void ReplicaServer::AddRoutes(HttpRouter& router, RevocationCheck is_revoked) {
  is_revoked_ = std::move(is_revoked);
  const BearerTokens& tokens = context_.route_tokens;
  const auto add_route = [&](const char* method, const char* pattern, auto handler) {
    router.AddRoute(method, pattern, MakeBlockingHandler(std::bind_front(handler, this)),
                    {.bearer_token = tokens});
  };
  add_route("PUT", "/v1/replicas/{version}", &ReplicaServer::InstallReplica);
  add_route("GET", "/v1/replicas/{version}/{file}", &ReplicaServer::SendBlock);
  add_route("GET", kMediaExcerptRoute, &ReplicaServer::SendExcerpt);
  add_route("GET", "/v1/inventory", &ReplicaServer::GetInventory);
  add_route("POST", "/v1/inventory", &ReplicaServer::LogRecord);
  add_route("GET", kRevocationsPath, &ReplicaServer::GetRevocations);
  add_route("POST", kRevocationsPath, &ReplicaServer::KeepRevocations);
  router.AddRoute(
      "PUT", "/v1/replicas/{version}/{file}",
      [this](ServerRequest& request) { return AwaitHttpResponse(ReceiveFile(request)); },
      {.bearer_token = tokens, .is_upload = true});
}

void ReplicaServer::SetUnreservedEgress(Rate rate) {
  const std::scoped_lock lock(mutex_);
  copy_rate_ = std::max(rate.ScaleBy(kUnreservedEgressFraction), min_copy_rate_);
}

Status ReplicaServer::AuthorizeRead(const ServerRequest& request) const {
  const std::optional<std::string> reader =
      VerifyReadToken(context_.secret, origin_name_, request.headers.Get(kReadTokenHeader));
  const bool is_revoked = is_revoked_(reader.value_or(""));
  if ((reader && !is_revoked) || AuthorizeWrite(request)) return {};
  return MakeError(ErrorCode::kPermissionDenied,
                   "the request lacks a {} of {} for a node that is not revoked; an `ingest` "
                   "command must be of this release",
                   kReadTokenHeader, origin_name_);
}

Status ReplicaServer::AuthorizeWrite(const ServerRequest& request) const {
  // The route has accepted the bearer token, so any other than the shared one is the operator's.
  if (!IsSharedReplicaToken(context_.secret, GetBearerToken(request)) ||
      VerifyOriginToken(context_.secret, OriginTokenKind::kWrite, origin_name_,
                        request.headers.Get(kWriteTokenHeader))) {
    return {};
  }
  return MakeError(ErrorCode::kPermissionDenied,
                   "the request lacks the {} of {}; use the `ingest` command of this release",
                   kWriteTokenHeader, origin_name_);
}

Result<HttpResponse> ReplicaServer::InstallReplica(const ServerRequest& request) {
  WL_RETURN_IF_ERROR(AuthorizeRead(request));
  WL_ASSIGN_OR_RETURN(const auto manifest, ParseMessageBody<pb::TitleManifest>(request.body));
  WL_RETURN_IF_ERROR(ValidateManifest(manifest));
  pb::TitleManifest missing;
  if (directory_.RetainIfIntact(manifest)) return MakeMessageResponse(missing);
  WL_RETURN_IF_ERROR(AuthorizeWrite(request));
  directory_.StageSharedMedia(manifest);
  for (const pb::TitleFile& file : directory_.ListMissingFiles(manifest))
    *missing.add_files() = file;
  if (missing.files().empty()) WL_RETURN_IF_ERROR(directory_.InstallVersion(manifest));
  return MakeMessageResponse(missing);
}

Task<Result<HttpResponse>> ReplicaServer::ReceiveFile(ServerRequest& request) {
  WL_CO_RETURN_IF_ERROR(AuthorizeWrite(request));
  WL_CO_ASSIGN_OR_RETURN(const uint64_t version, ParseFilePath(request));
  WL_CO_ASSIGN_OR_RETURN(const uint64_t checksum,
                         ParseHash(FindQueryParameter(request.target, "checksum").value_or("")));
  pb::TitleFile expected;
  expected.set_name(request.path_parameters[1]);
  expected.set_checksum(checksum);
  WL_CO_ASSIGN_OR_RETURN(const IncomingFile incoming, directory_.CreateIncomingFile());
  WL_CO_RETURN_IF_ERROR(co_await request.SaveBody(incoming.descriptor.get(), kMaxFileSize));
  Status status;
  const std::function<void()> stage = [&] {
    status = directory_.StageFile(incoming, version, expected);
  };
  co_await RunInBackground(stage);
  if (!status) co_return status.error();
  co_return MakeEmptyResponse();
}

Result<VerifyingReader> ReplicaServer::OpenRequestedFile(const ServerRequest& request) {
  WL_RETURN_IF_ERROR(AuthorizeRead(request));
  WL_ASSIGN_OR_RETURN(const uint64_t version, ParseFilePath(request));
  const std::string& name = request.path_parameters[1];
  const auto file = directory_.FindFile(version, name);
  if (!file) {
    return MakeError(ErrorCode::kNotFound, "no file {} of version {}", name,
                     FormatHexWord(version));
  }
  return file->Open();
}

Result<HttpResponse> ReplicaServer::SendExcerpt(const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const VerifyingReader reader, OpenRequestedFile(request));
  WL_ASSIGN_OR_RETURN(const auto query, MediaExcerptQuery::ParseTarget(request.target));
  WL_ASSIGN_OR_RETURN(std::string excerpt, query.ReadExcerpt(reader));
  return MakeTextResponse(kBinaryContentType, std::move(excerpt));
}

Result<HttpResponse> ReplicaServer::SendBlock(const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const VerifyingReader reader, OpenRequestedFile(request));
  WL_ASSIGN_OR_RETURN(const auto requested_offset, FindIntegerParameter(request.target, "offset"));
  const Bytes offset = std::min(Bytes(requested_offset.value_or(0)), reader.size());
  Bytes size = std::min(reader.size() - offset, kMaxBlockSize);
  if (IsMediaFileName(request.path_parameters[1])) {
    size = PaceBlock(size);
    directory_.read_gate().LoadRange(reader.file(), offset, size);
  }
  const VerifiedRange range = reader.ReadIntactPrefix(offset, size);
  if (size > 0_B && range.bytes.empty())
    return MakeError(ErrorCode::kDataLoss, "the block is damaged");
  return MakeTextResponse(kBinaryContentType, std::string(range.bytes));
}

Result<HttpResponse> ReplicaServer::GetInventory(const ServerRequest& request) {
  WL_RETURN_IF_ERROR(AuthorizeRead(request));
  pb::OriginInventory inventory;
  log_.CopyRecords(inventory);
  for (const auto& replica : directory_.ListReplicas()) {
    pb::TitleManifest& manifest = *inventory.add_replicas();
    manifest.set_title_id(replica->title_id);
    manifest.set_version(replica->version);
  }
  return MakeMessageResponse(inventory);
}

Result<HttpResponse> ReplicaServer::LogRecord(const ServerRequest& request) {
  WL_RETURN_IF_ERROR(AuthorizeWrite(request));
  WL_ASSIGN_OR_RETURN(const auto record, ParseMessageBody<pb::TitleRecord>(request.body));
  log_.AddRecord(record);
  WL_RETURN_IF_ERROR(log_.Sync());
  return MakeEmptyResponse();
}

Result<HttpResponse> ReplicaServer::GetRevocations(const ServerRequest& request) {
  WL_RETURN_IF_ERROR(AuthorizeWrite(request));
  return MakeMessageResponse(revocations_.ReadRevocations());
}

Result<HttpResponse> ReplicaServer::KeepRevocations(const ServerRequest& request) {
  WL_RETURN_IF_ERROR(AuthorizeWrite(request));
  WL_ASSIGN_OR_RETURN(const auto revocations, ParseMessageBody<pb::Revocations>(request.body));
  WL_RETURN_IF_ERROR(revocations_.MergeRevocations(revocations));
  return MakeEmptyResponse();
}

Bytes ReplicaServer::PaceBlock(Bytes max_size) {
  std::unique_lock lock(mutex_);
  const Instant send_time = std::max(ReadClock(), next_block_time_);
  const Bytes size = std::min(max_size, std::max(copy_rate_ * kBlockInterval, kMinBlockSize));
  next_block_time_ = send_time + size / copy_rate_;
  lock.unlock();
  std::this_thread::sleep_for(send_time - ReadClock());
  return size;
}

}  // namespace wavelength
