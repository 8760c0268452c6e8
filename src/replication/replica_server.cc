#include "replication/replica_server.h"

#include "base/number_text.h"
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

ReplicaServer::ReplicaServer(ReplicaDirectory& directory, Rate egress)
    : directory_(directory),
      min_copy_rate_(std::max(egress.ScaleBy(kMinEgressFraction), 100_kbps)) {
  SetUnreservedEgress(egress);
}

void ReplicaServer::AddRoutes(HttpRouter& router, const BearerTokens& tokens) {
  const auto install = MakeBlockingHandler(std::bind_front(&ReplicaServer::InstallReplica, this));
  const auto receive = [this](ServerRequest& request) {
    return AwaitHttpResponse(ReceiveFile(request));
  };
  const auto send = [this](ServerRequest& request) {
    return AwaitHttpResponse(SendBlock(request));
  };
  const std::string file_pattern = "/v1/replicas/{version}/{file}";
  router.AddRoute("PUT", "/v1/replicas/{version}", install, {.bearer_token = tokens});
  router.AddRoute("PUT", file_pattern, receive, {.bearer_token = tokens, .is_upload = true});
  router.AddRoute("GET", file_pattern, send, {.bearer_token = tokens});
}

void ReplicaServer::SetUnreservedEgress(Rate rate) {
  const std::scoped_lock lock(mutex_);
  copy_rate_ = std::max(rate.ScaleBy(kUnreservedEgressFraction), min_copy_rate_);
}

Result<HttpResponse> ReplicaServer::InstallReplica(const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const auto manifest, ParseMessageBody<pb::TitleManifest>(request.body));
  WL_RETURN_IF_ERROR(ValidateManifest(manifest));
  pb::TitleManifest missing;
  for (const pb::TitleFile& file : directory_.ListMissingFiles(manifest))
    *missing.add_files() = file;
  if (missing.files().empty()) WL_RETURN_IF_ERROR(directory_.InstallVersion(manifest));
  return MakeMessageResponse(missing);
}

Task<Result<HttpResponse>> ReplicaServer::ReceiveFile(ServerRequest& request) {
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

Task<Result<HttpResponse>> ReplicaServer::SendBlock(ServerRequest& request) {
  WL_CO_ASSIGN_OR_RETURN(const uint64_t version, ParseFilePath(request));
  WL_CO_ASSIGN_OR_RETURN(const auto offset, FindIntegerParameter(request.target, "offset"));
  if (!directory_.FindTitle(version)) {
    co_return MakeError(ErrorCode::kNotFound, "no replica of version {}", FormatHexWord(version));
  }
  const std::string& name = request.path_parameters[1];
  WL_CO_ASSIGN_OR_RETURN(FileBody block, FileBody::Open(directory_.GetPath(version) / name));
  block.offset = std::min(Bytes(offset.value_or(0)), block.size);
  block.size = std::min(block.size - block.offset, kMaxBlockSize);
  if (IsMediaFileName(name)) co_await SleepFor(PaceBlock(block));
  co_return MakeFileResponse(kBinaryContentType, std::move(block));
}

Duration ReplicaServer::PaceBlock(FileBody& block) {
  const std::scoped_lock lock(mutex_);
  const Instant now = ReadClock();
  const Instant send_time = std::max(now, next_block_time_);
  block.size = std::min(block.size, std::max(copy_rate_ * kBlockInterval, kMinBlockSize));
  next_block_time_ = send_time + block.size / copy_rate_;
  return send_time - now;
}

}  // namespace wavelength
