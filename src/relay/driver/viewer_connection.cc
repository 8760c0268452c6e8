#include "relay/driver/viewer_connection.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "base/prefetch.h"
#include "net/records/iovec_range.h"
#include "protocol/header_names.h"
#include "relay/driver/media_http.h"
#include "relay/driver/stop_parser.h"

namespace wavelength {
namespace {

constexpr std::string_view kLastChunk = "0\r\n\r\n";
constexpr std::string_view kChunkEndAndLastChunk = "\r\n0\r\n\r\n";
constexpr Bytes kMaxTlsRecordSize = 16_KiB;
// Of one record, with any cipher, and of a KeyUpdate before it.
constexpr Bytes kMaxTlsRecordOverhead = 128_B;
constexpr Duration kMinWindowPollInterval = 2ms;
constexpr Duration kMaxWindowPollInterval = 250ms;
constexpr int kMaxInputReadCount = 1024;  // A viewer cannot occupy the worker with its input.

// In a retracted window, TCP retransmits 2, 4 and 8 s after the last acknowledgement. The limit
// rises after the first loss, because TCP would otherwise give up at the second.
constexpr Duration kRetractedWindowInterval = 2s;
constexpr Duration kRetractedWindowTimeout = 9s;

Duration ChooseRetransmissionTimeoutLimit(const TcpSendState& state) {
  if (state.is_window_retracted) {
    return state.acknowledgement_age < kRetractedWindowInterval * 5 / 4 ? kRetractedWindowInterval
                                                                        : kRetractedWindowTimeout;
  }
  const bool is_probing = state.is_window_closed && state.is_transmission_delayed;
  return is_probing ? 1s : kDefaultRetransmissionTimeoutLimit;
}

// A viewer that reads slowly limits nearly all of the busy time, and a slow link none of it.
std::optional<SocketDelivery> MeasureDelivery(const TcpSendState& start, const TcpSendState& end) {
  constexpr int kMinBusyToLimitedRatio = 10;
  const Duration busy_time = end.busy_time - start.busy_time;
  if ((end.window_limited_time - start.window_limited_time) * kMinBusyToLimitedRatio > busy_time) {
    return std::nullopt;
  }
  return SocketDelivery{std::max(end.delivered_size - start.delivered_size, 0_B), busy_time};
}

}  // namespace

ViewerConnection::ViewerConnection(StreamSocket socket, const Options& options, TrafficMeter& meter,
                                   HttpHeaders call_fields)
    : socket_(std::move(socket)),
      flow_(std::in_place, meter, socket_.descriptor()),
      bbr_restarter_(socket_.descriptor(), BbrRestarter::InitialAlgorithm::kReno),
      options_(options),
      call_fields_(std::move(call_fields)) {
  LimitUnsentSize(descriptor(), options.max_unsent_size);
  SetResetOnClose(descriptor(), true);
  // An empty socket sends no window probes, so only a keepalive repairs a lost window update.
  EnableTcpKeepalive(descriptor(), options.writes_within_window ? 1s : 3s);
  if (is_persistent()) polled_state_ = GetTcpSendState(descriptor());
}

ViewerConnection::~ViewerConnection() {
  // An accepted request gets its header, which can hold a play's reply, even before a reset.
  if (is_header_deferred_) WritePendingOutput();
  if (options_.loan) options_.loan->ended.Notify();
}

void ViewerConnection::ReturnSocket() {
  flow_.reset();
  SetResetOnClose(descriptor(), false);
  options_.loan->socket = std::move(socket_);
  options_.loan->unsent_output = std::move(pending_output_);
  std::exchange(options_.loan, nullptr)->ended.Notify();
}

void ViewerConnection::RefuseRequest(MediaRefusal refusal, std::string_view relay) {
  if (is_persistent()) {
    options_.loan->refusal = refusal;
    return ReturnSocket();
  }
  pending_output_ =
      FormatMediaRefusal(refusal, relay, /*has_body=*/!options_.is_head, call_fields_);
  EndResponse();
}

void ViewerConnection::BeginResponse(MediaResponse response, std::string_view relay) {
  if (options_.cmaf) {
    cmaf_body_ = std::make_unique<CmafVideoBody>(*options_.cmaf, response.segment);
    response.content_type = kCmafVideoContentType;
  }
  const bool is_chunked = !response.has_exact_end && !options_.is_http_1_0;
  if (is_chunked && !is_persistent()) call_fields_.Add("Connection", kPipeliningOption);
  pending_output_ = FormatMediaHeader(response, relay, is_chunked, std::exchange(call_fields_, {}),
                                      is_persistent() && !options_.is_http_1_0);
  is_chunked_ = is_chunked && !options_.is_head;
  is_half_closed_ = socket_.HasPeerClosed();
  response_time_ = ReadClock();
  is_header_deferred_ = true;
}

bool ViewerConnection::IsHalfClosed() {
  is_half_closed_ = is_half_closed_ || ReadClock() - response_time_ < socket_.GetMinRoundTrip();
  return is_half_closed_;
}

// A short write must mean a full socket, because the caller then waits until it is writable.
Bytes ViewerConnection::WriteBody(const PoolMemory& memory, BufferRange range, bool is_last) {
  bbr_restarter_.RestartIfDueAndUncongested(ReadClock());
  if (cmaf_body_) return WriteCmafFrames(memory, range, is_last);
  Bytes size = WriteWithinChunk(memory, range, is_last);
  const bool needs_next_chunk = is_chunked_ && remaining_chunk_size_ == 0_B && size < range.size;
  if (needs_next_chunk) size += WriteWithinChunk(memory, range.DropPrefix(size), is_last);
  if (is_last && size == range.size) EndBody();
  return size;
}

// It accepts all of `range` or nothing, so pending_output_ holds at most one range and one frame.
Bytes ViewerConnection::WriteCmafFrames(const PoolMemory& memory, BufferRange range, bool is_last) {
  if (!is_header_deferred_) WritePendingOutput();
  if (!is_header_deferred_ && !pending_output_.empty()) return 0_B;
  const size_t chunk_offset = pending_output_.size();
  TransferIovecs iovecs;
  memory.AppendIovecs(range, iovecs);
  cmaf_body_->AppendInput({iovecs.data(), iovecs.size()}, range.size);
  // The chunk's size replaces the zeros once it is known.
  if (is_chunked_) pending_output_.append(chunk_terminator_).append("00000000\r\n");
  const size_t header_size = pending_output_.size();
  cmaf_body_->WriteFrames(is_last, pending_output_);
  if (const size_t size = pending_output_.size() - header_size; size == 0) {
    pending_output_.resize(chunk_offset);
  } else if (is_chunked_) {
    const size_t size_offset = chunk_offset + std::exchange(chunk_terminator_, "\r\n").size();
    fmt::format_to(&pending_output_[size_offset], "{:08x}", static_cast<uint32_t>(size));
  }
  if (is_last) cmaf_body_.reset();
  is_last ? EndBody() : WritePendingOutput();
  flow_->MarkWritten();
  if (pending_output_.empty()) pending_output_.shrink_to_fit();
  return range.size;
}

Bytes ViewerConnection::WriteWithinChunk(const PoolMemory& memory, BufferRange range,
                                         bool is_last) {
  bool ends_body = false;
  if (is_chunked_) {
    if (remaining_chunk_size_ == 0_B) {
      remaining_chunk_size_ = range.size;
      fmt::format_to(std::back_inserter(pending_output_), "{}{:x}\r\n",
                     std::exchange(chunk_terminator_, "\r\n"), range.size.count());
    }
    ends_body = is_last && range.size == remaining_chunk_size_;
    range.size = std::min(range.size, remaining_chunk_size_);
  }
  const Bytes size = CopyBody(memory, range, ends_body ? kChunkEndAndLastChunk : "");
  flow_->MarkWritten();
  remaining_chunk_size_ -= size;
  return size;
}

Bytes ViewerConnection::CopyBody(const PoolMemory& memory, BufferRange range,
                                 std::string_view body_end) {
  const Bytes total_size = 1_B * (pending_output_.size() + body_end.size()) + range.size;
  if (LimitToWindow(total_size) < total_size) return CopyBodyInParts(memory, range);
  TransferIovecs iovecs{iovec{pending_output_.data(), pending_output_.size()}};
  memory.AppendIovecs(range, iovecs);
  if (!body_end.empty()) iovecs.push_back(MakeIovec(body_end));
  const size_t written_size = WriteToSocket({iovecs.data(), iovecs.size()}, total_size);
  const size_t framing_size = std::min(written_size, pending_output_.size());
  pending_output_.erase(0, framing_size);
  Bytes size(static_cast<int64_t>(written_size - framing_size));
  if (size > range.size) {
    pending_output_ = body_end.substr((size - range.size).count());
    is_chunked_ = false;
    return range.size;
  }
  // TLS has already encrypted the next record, so a rendition switch must not change its bytes.
  if (socket_.is_encrypted()) size += CopyToPendingOutput(memory, range.DropPrefix(size));
  return size;
}

// What does not fit the window stays in pending_output_, and so counts as unacknowledged.
Bytes ViewerConnection::CopyBodyInParts(const PoolMemory& memory, BufferRange range) {
  Bytes size;
  do {
    size += CopyToPendingOutput(memory, range.DropPrefix(size));
    WritePendingOutput();
  } while (pending_output_.empty() && size < range.size);
  return size;
}

Bytes ViewerConnection::LimitToWindow(Bytes size) {
  if (!options_.writes_within_window) return size;
  if (size > window_space_) {
    const Bytes space = GetTcpSendState(descriptor()).window_space;
    const int64_t record_count = space.count() / kMaxTlsRecordSize.count() + 1;
    // It never shrinks, because TLS must repeat the bytes of an incomplete write.
    window_space_ = std::max(window_space_, space - kMaxTlsRecordOverhead * record_count);
  }
  awaits_window_ = size > window_space_;
  return std::clamp(window_space_, 0_B, size);
}

size_t ViewerConnection::WriteToSocket(std::span<const iovec> buffers, Bytes size) {
  const size_t written_size = socket_.WriteVector(buffers).size;
  if (options_.writes_within_window && written_size > 0) {
    window_space_ -= 1_B * written_size;
    if (1_B * written_size == size) window_space_ -= kMaxTlsRecordOverhead;
    write_time_ = ReadClock();
  }
  return written_size;
}

// The interval grows with the wait, so a distant viewer costs few polls and a paused one fewer.
Instant ViewerConnection::GetWindowPollTime() const {
  const Instant now = ReadClock();
  return now + std::clamp<Duration>((now - write_time_) / 4, kMinWindowPollInterval,
                                    kMaxWindowPollInterval);
}

std::optional<HttpRequest> ViewerConnection::ReadInput() {
  has_next_request_ |= awaits_next_request();
  if (has_next_request_ || input_read_count_ == kMaxInputReadCount) return std::nullopt;
  ++input_read_count_;
  std::array<char, kMaxStopRequestSize> buffer{};
  const IoResult result = socket_.Read(buffer);
  if (result.status != IoStatus::kOk || input_.size() == kMaxStopRequestSize) return std::nullopt;
  input_.append(buffer.data(), std::min(result.size, kMaxStopRequestSize - input_.size()));
  return ParseStopRequest(input_);
}

void ViewerConnection::ConfirmStop() {
  SetResetOnClose(descriptor(), false);
  socket_.ShutdownWrite();
}

bool ViewerConnection::has_pipelined_call() const {
  // Any other GET is that of a client which expects the whole response first.
  const bool is_locate =
      input_.starts_with("GET ") &&
      input_.find(fmt::format("{}=1 HTTP/", kWithMediaParameter)) != std::string::npos;
  return is_chunked_ && !is_persistent() && (input_.starts_with("PATCH ") || is_locate) &&
         input_.size() < kMaxStopRequestSize;
}

std::pair<StreamSocket, std::string> ViewerConnection::AbandonResponse() {
  // The viewer discards the rest of the body, so zeros can complete its chunk.
  pending_output_.append(remaining_chunk_size_.count(), '\0');
  pending_output_.append(chunk_terminator_).append(kLastChunk);
  flow_.reset();
  SetResetOnClose(descriptor(), false);
  socket_.UnreadInput(input_);
  return {std::move(socket_), std::move(pending_output_)};
}

Bytes ViewerConnection::CopyToPendingOutput(const PoolMemory& memory, BufferRange range) {
  range.size = std::min(range.size, kMaxTlsRecordSize - Bytes(std::ssize(pending_output_)));
  if (range.size <= 0_B) return 0_B;
  TransferIovecs iovecs;
  memory.AppendIovecs(range, iovecs);
  for (const iovec& part : iovecs) {
    pending_output_.append(static_cast<const char*>(part.iov_base), part.iov_len);
  }
  return range.size;
}

void ViewerConnection::EndBody() {
  // A switch may have shortened the stream to less than its last chunk, which cannot be completed.
  if (is_chunked_ && remaining_chunk_size_ == 0_B) {
    pending_output_.append(chunk_terminator_).append(kLastChunk);
    is_chunked_ = false;
  }
  WritePendingOutput();
}

void ViewerConnection::EndResponse() {
  options_.writes_within_window = false;
  EndBody();
  if (is_chunked_) return;
  if (is_persistent()) return ReturnSocket();
  SetResetOnClose(descriptor(), false);
  socket_.ShutdownWrite();
}

void ViewerConnection::WritePendingOutput() {
  is_header_deferred_ = false;
  if (pending_output_.empty()) return;
  const Bytes size = LimitToWindow(Bytes(std::ssize(pending_output_)));
  const iovec buffer{pending_output_.data(), static_cast<size_t>(size.count())};
  if (size > 0_B) pending_output_.erase(0, WriteToSocket({&buffer, 1}, size));
}

ViewerBacklog ViewerConnection::PollBacklog() {
  // A write usually follows, and its cache misses overlap the system call.
  PrefetchObject(*this);
  socket_.PrefetchWriteState();
  const TcpSendState state = GetTcpSendState(descriptor());
  if (state.is_transmission_delayed && !state.is_window_closed) PushUnsentBytes(descriptor());
  const Bytes size = state.unacknowledged_size + Bytes(std::ssize(pending_output_));
  bool is_window_closed = size > 0_B && state.is_window_closed;
  if (!options_.writes_within_window) {
    const Duration limit = ChooseRetransmissionTimeoutLimit(state);
    if (std::exchange(retransmission_timeout_limit_, limit) != limit) {
      LimitRetransmissionTimeout(descriptor(), limit);
    }
    if (state.is_window_retracted && state.acknowledgement_age >= kRetractedWindowTimeout)
      is_window_closed = false;
  }
  return {size,
          is_window_closed,
          state.min_round_trip,
          state.acknowledgement_age,
          MeasureDelivery(std::exchange(polled_state_, state), state),
          state.selectively_acknowledged_size};
}

}  // namespace wavelength
