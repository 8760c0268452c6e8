#include "client/driver/media_connection.h"

#include <algorithm>

#include "base/number_text.h"
#include "net/http_client.h"
#include "protocol/header_names.h"

namespace wavelength {

MediaConnection::MediaConnection(StreamSocket socket)
    : socket_(std::move(socket)), parser_(HttpParser::Create(HttpParser::Kind::kResponse)) {}

MediaConnection::MediaConnection(StreamSocket socket, std::string early_input, Bytes offset,
                                 Instant request_time)
    : MediaConnection(std::move(socket)) {
  early_input_ = std::move(early_input);
  offset_ = offset;
  request_time_ = request_time;
}

bool MediaConnection::SendRequest(const UrlParts& url, Bytes offset) {
  HttpRequest request{.target = url.target};
  if (offset > 0_B) request.headers.Add("Range", fmt::format("bytes={}-", offset.count()));
  const std::string header = FormatRequestHeader(request, url.address);
  offset_ = offset;
  request_time_ = ReadClock();
  // The send buffer of a new socket holds the whole request.
  const IoResult result = socket_.Write(header);
  return result.status == IoStatus::kOk && result.size == header.size();
}

MediaRead MediaConnection::Read(std::span<char> buffer, size_t max_size) {
  using enum MediaRead::State;
  const size_t prefix_size = unparsed_input_.copy(buffer.data(), buffer.size());
  const IoResult result =
      ReadInput(buffer.subspan(prefix_size, std::min(buffer.size() - prefix_size, max_size)));
  MediaRead read;
  if (result.status == IoStatus::kOk) {
    ParseInput({buffer.data(), prefix_size + result.size}, read);
  } else {
    const bool is_lost = IsConnectionLost(result.status);
    read.state = is_lost ? kLost : kDrained;
    read.is_orderly_close = result.status == IoStatus::kClosed;
  }
  return read;
}

StreamSocket MediaConnection::ReleaseSocket() {
  socket_.UnreadInput(unparsed_input_ + early_input_);
  return std::move(socket_);
}

bool MediaConnection::accepts_pipelining() const {
  return parser_->is_header_done() && !parser_->is_done() &&
         std::ranges::any_of(parser_->head().headers, [](const auto& field) {
           const auto& [name, value] = field;
           return name == "Connection" && value == kPipeliningOption;
         });
}

IoResult MediaConnection::ReadInput(std::span<char> buffer) {
  if (early_input_.empty()) return socket_.Read(buffer);
  const size_t size = early_input_.copy(buffer.data(), buffer.size());
  early_input_.erase(0, size);
  if (early_input_.empty()) early_input_.shrink_to_fit();
  return {.size = size};
}

void MediaConnection::ParseInput(std::string_view input, MediaRead& read) {
  using enum MediaRead::State;
  const HttpParser::BodySink sink = [&read](std::string_view data) { read.body.push_back(data); };
  while (!input.empty() && read.state == kOpen) {
    const bool had_header = parser_->is_header_done();
    const Result<size_t> consumed = parser_->Parse(input, sink);
    if (!consumed) read.state = kLost;
    if (!consumed || *consumed == 0) break;
    input.remove_prefix(*consumed);
    if (parser_->is_done()) read.state = kEnded;
    if (!had_header && parser_->is_header_done()) {
      read.relay_clock = ValidateHeader();
      if (!read.relay_clock) read.state = kRejected;
      read.burst_end_offset = Bytes(
          ParseNumber<int64_t>(parser_->head().headers.Get(kBurstEndOffsetHeader)).value_or(0));
    }
  }
  if (read.state == kOpen && input.size() > kMaxHttpHeaderSize) read.state = kLost;
  unparsed_input_ = input;
}

// Returns the relay's clock if the body starts at the requested offset.
std::optional<Duration> MediaConnection::ValidateHeader() const {
  const HttpHead& head = parser_->head();
  const bool starts_at_offset =
      head.status == 206
          ? head.headers.Get("Content-Range").starts_with(fmt::format("bytes {}-", offset_.count()))
          : head.status == 200 && offset_ == 0_B;
  const auto clock_us = ParseNumber<int64_t>(head.headers.Get(kStreamClockHeader));
  if (!starts_at_offset || !clock_us) return std::nullopt;
  return Duration(*clock_us);
}

}  // namespace wavelength
