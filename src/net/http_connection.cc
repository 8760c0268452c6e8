#include "net/http_connection.h"

#include <cstring>

#include "base/file.h"

namespace wavelength {
namespace {

constexpr size_t kMinInputSize = 1024;
constexpr size_t kBlockSize = 256 * 1024;

}  // namespace

void HttpConnection::StartTimeout(Duration timeout) {
  timeout_ = timeout;
  deadline_ = ReadClock() + timeout;
}

Task<Result<size_t>> HttpConnection::ReadInput() {
  if (end_ == input_.size()) input_.resize(std::clamp(end_ * 4, kMinInputSize, kBlockSize));
  std::memmove(input_.data(), input_.data() + start_, buffered_size());
  end_ -= std::exchange(start_, 0);
  const std::span<char> free_space = std::span(input_).subspan(end_);
  WL_CO_ASSIGN_OR_RETURN(const size_t size, co_await socket_.ReadSome(free_space, deadline_));
  end_ += size;
  co_return size;
}

Task<Result<HttpHead>> HttpConnection::ReadHead(HttpParser::Kind kind) {
  parser_ = HttpParser::Create(kind);
  while (true) {
    WL_CO_RETURN_IF_ERROR(ParseInput(nullptr));
    if (parser_->is_header_done()) break;
    WL_CO_ASSIGN_OR_RETURN(const size_t size, co_await ReadInput());
    if (size == 0) co_return MakePeerClosedError();
  }
  declared_size_ = parser_->is_done() ? 0_B : parser_->head().content_length.value_or(0_B);
  received_size_ = 0_B;
  co_return std::move(parser_->head());
}

Task<Status> HttpConnection::ReadBody(std::string& body, Bytes max_size) {
  const std::function append_block = [&](std::string_view block) {
    body += block;
    return Status();
  };
  co_return co_await ConsumeBody(append_block, max_size);
}

Task<Status> HttpConnection::SaveBody(int descriptor, Bytes max_size) {
  const std::function write_block = [&](std::string_view block) {
    Status status = WriteAll(descriptor, block);
    StartTimeout(timeout_);
    return status;
  };
  co_return co_await ConsumeBody(write_block, max_size);
}

Task<Status> HttpConnection::Write(std::string_view data, const std::optional<FileBody>& file,
                                   std::function<void()> progress_listener) {
  WL_CO_RETURN_IF_ERROR(co_await socket_.WriteAll(data, deadline_));
  if (!file) co_return Status();
  std::string block;
  for (Bytes sent; sent < file->size; sent += Bytes(std::ssize(block))) {
    block.resize(std::min<size_t>(kBlockSize, (file->size - sent).count()));
    const ssize_t size =
        pread(file->descriptor->get(), block.data(), block.size(), (file->offset + sent).count());
    if (size < 0) co_return MakeSystemError("pread");
    if (size == 0) co_return MakeError(ErrorCode::kIo, "the file is shorter than its stated size");
    block.resize(size);
    if (progress_listener) progress_listener();
    StartTimeout(timeout_);
    WL_CO_RETURN_IF_ERROR(co_await socket_.WriteAll(block, deadline_));
  }
  co_return Status();
}

Status HttpConnection::ParseInput(const HttpParser::BodySink& sink) {
  WL_ASSIGN_OR_RETURN(
      const size_t size,
      parser_->Parse(std::string_view(input_).substr(start_, buffered_size()), sink));
  start_ += size;
  return {};
}

Task<Status> HttpConnection::ConsumeBody(const std::function<Status(std::string_view)>& consumer,
                                         Bytes max_size) {
  Status status;
  const HttpParser::BodySink sink = [&](std::string_view block) {
    received_size_ += Bytes(std::ssize(block));
    if (status && body_size() <= max_size) status = consumer(block);
  };
  while (true) {
    WL_CO_RETURN_IF_ERROR(ParseInput(sink));
    if (body_size() > max_size) {
      co_return MakeInvalidArgument("the body has {} bytes or more; the limit is {}",
                                    body_size().count(), max_size.count());
    }
    if (!status || parser_->is_done()) co_return status;
    WL_CO_ASSIGN_OR_RETURN(const size_t size, co_await ReadInput());
    if (size == 0) co_return parser_->Finish();
  }
}

void AppendHeaderFields(const HttpHeaders& headers, std::string& text) {
  for (const auto& [name, value] : headers) {
    text.append(name).append(": ").append(value).append("\r\n");
  }
  text += "\r\n";
}

}  // namespace wavelength
