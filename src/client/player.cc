#include "client/player.h"

#include <algorithm>

#include "client/driver/relay_list.h"

namespace wavelength {
namespace {

constexpr Duration kPlayoutInterval = 10ms;
// The stream pauses once the reader has been behind for this long.
constexpr Duration kMaxReaderLag = 2s;

Error ConvertProblem(const Problem& problem) {
  ErrorCode code = ErrorCode::kInvalidArgument;
  if (problem.reason <= ProblemReason::kUnknownStream) code = ErrorCode::kNotFound;
  if (problem.reason >= ProblemReason::kQuotaExceeded) code = ErrorCode::kUnavailable;
  if (problem.resource.empty()) return {code, problem.detail};
  return MakeError(code, "{} ({})", problem.detail, problem.resource);
}

}  // namespace

Result<std::unique_ptr<Player>> Player::Start(PlayerOptions options) {
  WL_ASSIGN_OR_RETURN(options.cluster, PrepareClientAccess(std::move(options.cluster)));
  const CachedRelayList cached =
      FindCachedRelayList(options.cluster, options.stream.request.region);
  options.stream.relays = cached.relays;
  options.stream.is_relay_list_stale = cached.is_stale;
  return std::unique_ptr<Player>(new Player(std::move(options)));
}

Status Player::PrefetchRelays(ClusterAccess cluster, const std::string& region) {
  WL_ASSIGN_OR_RETURN(cluster, PrepareClientAccess(std::move(cluster)));
  HttpClient client(cluster.tls);
  const Result<RelayList> relays = RunBlocking(FetchRelayList(client, cluster, region));
  if (!relays) {
    const ErrorCode code = relays.error().code;
    const bool is_transient = code == ErrorCode::kTimeout || code == ErrorCode::kIo;
    return Error{is_transient ? ErrorCode::kUnavailable : code, relays.error().message};
  }
  CacheRelayList(cluster, region, *relays);
  return {};
}

Player::Player(PlayerOptions options)
    : event_handler_(std::move(options.event_handler)),
      region_(options.stream.request.region),
      context_(std::move(options.cluster)),
      client_(std::make_shared<StreamClient>(context_, options.stream,
                                             static_cast<StreamObserver&>(*this))) {
  PostCommand([](ClientCore& core, Instant now) {
    core.DeferReleaseAtEnd();
    core.Start(now);
  });
  SpawnTask(context_.loop.executor(), RunPlayout());
}

Player::~Player() {
  Stop();
  {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return is_released_; });
  }
  context_.loop.Stop();
}

Result<size_t> Player::Read(std::span<char> output) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return readable_size_ > 0 || has_ended_ || is_stopped_; });
  if (is_stopped_) return 0;
  if (readable_size_ == 0 && error_) return *error_;
  const size_t size = std::min(readable_size_, output.size());
  std::copy_n(bytes_.begin(), size, output.data());
  bytes_.erase(bytes_.begin(), bytes_.begin() + size);
  readable_size_ -= size;
  return size;
}

void Player::Pause() { PostCommand(&ClientCore::Pause); }
void Player::Resume() { PostCommand(&ClientCore::Resume); }

void Player::Stop() {
  PostCommand(&ClientCore::Stop);
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  changed_.notify_all();
}

void Player::SeekBy(Duration distance) {
  PostCommand([distance](ClientCore& core, Instant now) { core.SeekBy(distance, now); });
}

void Player::Seek(Duration position) {
  PostCommand([position](ClientCore& core, Instant now) { core.Seek(position, now); });
}

PlayerStatus Player::GetStatus() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

void Player::PostCommand(StreamClient::Command command) {
  PostFunction(context_.loop.executor(), [this, command = std::move(command)] {
    is_waiting_for_reader_ = false;
    client_->ExecuteCommand(command);
  });
}

Task<> Player::RunPlayout() {
  const StreamClient::Command advance = [this](ClientCore& core, Instant now) {
    FollowReader(core, now);
    core.AdvancePlayout(now);
    PublishPlayedBytes();
  };
  while (!client_->core().is_finished()) {
    client_->ExecuteCommand(advance);
    co_await SleepFor(kPlayoutInterval);
  }
}

void Player::FollowReader(ClientCore& core, Instant now) {
  std::unique_lock lock(mutex_);
  const bool is_reader_idle = readable_size_ == 0;
  lock.unlock();
  if (is_reader_idle) {
    reader_idle_time_ = now;
    if (std::exchange(is_waiting_for_reader_, false)) core.Resume(now);
  } else if (now - reader_idle_time_ > kMaxReaderLag && !core.is_paused()) {
    is_waiting_for_reader_ = true;
    core.Pause(now);
  }
}

void Player::PublishPlayedBytes() {
  const PlayoutBuffer& buffer = client_->core().buffer();
  const std::lock_guard lock(mutex_);
  readable_size_ += (buffer.played_offset() - published_offset_).count();
  published_offset_ = buffer.played_offset();
  status_.position = buffer.position();
  status_.buffer_level = buffer.level();
  status_.rendition = buffer.rendition();
  status_.is_playing = client_->core().is_playing();
  if (readable_size_ > 0) changed_.notify_all();
}

void Player::HandleEvent(const ClientEvent& event) {
  if (event_handler_) event_handler_(event);
  PublishPlayedBytes();
  const std::lock_guard lock(mutex_);
  using enum ClientEventKind;
  if (event.stream != nullptr) status_.queue_wait = event.stream->wait;
  status_.stream_id = client_->public_id();
  if (event.kind == kStalled) ++status_.stall_count;
  if (event.kind == kGap || event.kind == kDuplicate || event.kind == kCorrupt) {
    ++status_.frame_error_count;
  }
  if (event.problem != nullptr) error_ = ConvertProblem(*event.problem);
  has_ended_ = IsLastEvent(event.kind);
  changed_.notify_all();
}

void Player::HandlePlaybackBegin() {
  published_offset_ = 0_B;
  const std::lock_guard lock(mutex_);
  bytes_.resize(readable_size_);
}

void Player::HandleData(std::string_view data) {
  const std::lock_guard lock(mutex_);
  bytes_.insert(bytes_.end(), data.begin(), data.end());
}

void Player::HandleDataDiscarded(Bytes size) {
  const std::lock_guard lock(mutex_);
  bytes_.resize(bytes_.size() - size.count());
}

void Player::HandleRelayList(const RelayList& relays) {
  CacheRelayList(context_.access, region_, relays);
}

void Player::HandleFinished() {
  const std::lock_guard lock(mutex_);
  is_released_ = true;
  changed_.notify_all();
}

}  // namespace wavelength
