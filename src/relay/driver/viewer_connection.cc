#include "relay/driver/viewer_connection.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>

#include "node/driver/tcp_options.h"
#include "relay/driver/media_http.h"

namespace wavelength {
namespace {

constexpr Bytes kMaxTlsRecordSize = 16_KiB;

}  // namespace

ViewerConnection::ViewerConnection(StreamSocket socket, const Options& options, TrafficMeter& meter)
    : socket_(std::move(socket)),
      flow_(meter, socket_.descriptor()),
      bbr_restarter_(socket_.descriptor(), BbrRestarter::InitialAlgorithm::kReno),
      options_(options) {
  LimitUnsentSize(descriptor(), options.max_unsent_size);
  SetResetOnClose(descriptor(), true);
  EnableTcpKeepalive(descriptor());
}

void ViewerConnection::RefuseRequest(MediaRefusal refusal, std::string_view relay) {
  pending_output_ = FormatMediaRefusal(refusal, relay, /*has_body=*/!options_.is_head);
  EndResponse();
}

void ViewerConnection::BeginResponse(const MediaResponse& response, std::string_view relay) {
  const bool is_chunked = !response.has_exact_end && !options_.is_http_1_0;
  pending_output_ = FormatMediaHeader(response, relay, is_chunked);
  is_chunked_ = is_chunked && !options_.is_head;
  is_half_closed_ = socket_.HasPeerClosed();
  response_time_ = ReadClock();
  WritePendingOutput();
}

bool ViewerConnection::IsHalfClosed() {
  is_half_closed_ = is_half_closed_ || ReadClock() - response_time_ < socket_.GetMinRoundTrip();
  return is_half_closed_;
}

// A short write must mean a full socket, because the caller then waits until it is writable.
Bytes ViewerConnection::WriteBody(const PoolMemory& memory, BufferRange range) {
  bbr_restarter_.RestartIfDueAndUncongested(ReadClock());
  const Bytes size = WriteWithinChunk(memory, range);
  const bool needs_next_chunk = is_chunked_ && remaining_chunk_size_ == 0_B && size < range.size;
  return needs_next_chunk ? size + WriteWithinChunk(memory, range.DropPrefix(size)) : size;
}

Bytes ViewerConnection::WriteWithinChunk(const PoolMemory& memory, BufferRange range) {
  if (is_chunked_) {
    if (remaining_chunk_size_ == 0_B) {
      remaining_chunk_size_ = range.size;
      fmt::format_to(std::back_inserter(pending_output_), "{}{:x}\r\n",
                     std::exchange(chunk_terminator_, "\r\n"), range.size.count());
    }
    range.size = std::min(range.size, remaining_chunk_size_);
  }
  const Bytes size = CopyBody(memory, range);
  flow_.MarkWritten();
  remaining_chunk_size_ -= size;
  return size;
}

Bytes ViewerConnection::CopyBody(const PoolMemory& memory, BufferRange range) {
  TransferIovecs iovecs{iovec{pending_output_.data(), pending_output_.size()}};
  memory.AppendIovecs(range, iovecs);
  const size_t written_size = socket_.WriteVector({iovecs.data(), iovecs.size()}).size;
  const size_t framing_size = std::min(written_size, pending_output_.size());
  pending_output_.erase(0, framing_size);
  Bytes size(static_cast<int64_t>(written_size - framing_size));
  // TLS has already encrypted the next record, so a rendition switch must not change its bytes.
  if (socket_.is_encrypted()) size += CopyToPendingOutput(memory, range.DropPrefix(size));
  return size;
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
    pending_output_.append(chunk_terminator_).append("0\r\n\r\n");
    is_chunked_ = false;
  }
  WritePendingOutput();
}

void ViewerConnection::EndResponse() {
  EndBody();
  if (is_chunked_) return;
  SetResetOnClose(descriptor(), false);
  socket_.ShutdownWrite();
}

void ViewerConnection::WritePendingOutput() {
  if (!pending_output_.empty()) pending_output_.erase(0, socket_.Write(pending_output_).size);
}

ViewerBacklog ViewerConnection::PollBacklog() {
  const TcpSendState state = GetTcpSendState(descriptor());
  if (state.is_transmission_delayed && !state.is_window_closed) PushUnsentBytes(descriptor());
  const Bytes size = state.unacknowledged_size + Bytes(std::ssize(pending_output_));
  const bool is_probing = state.is_window_closed && state.is_transmission_delayed;
  if (std::exchange(is_probing_window_, is_probing) != is_probing) {
    SetFrequentWindowProbes(descriptor(), is_probing);
  }
  return {size, size > 0_B && state.is_window_closed, state.min_round_trip,
          state.acknowledgement_age};
}

}  // namespace wavelength
