#include "node/driver/probe/padding_socket.h"

#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <bit>
#include <vector>

#include "base/check.h"
#include "node/driver/tcp_options.h"

namespace wavelength {
namespace {

constexpr Instant kNoDeadline{std::chrono::years(100)};  // Fits a timer's nanoseconds.
constexpr Duration kMinProbeGap = 100ms;
constexpr Bytes kZeroFileSize = 1_MiB;
constexpr size_t kTlsBatchSize = 256 * 1024;  // For each system call.

using WordBytes = std::array<char, sizeof(uint32_t)>;

int GetZeroFile() {
  static const FileDescriptor file = [] {
    FileDescriptor created(::memfd_create("padding", MFD_CLOEXEC));
    WL_CHECK(created && ::ftruncate(created.get(), kZeroFileSize.count()) == 0);
    return created;
  }();
  return file.get();
}

}  // namespace

PaddingSocket::PaddingSocket(const Executor& executor, StreamSocket socket, TrafficMeter& meter,
                             const std::string& region)
    : socket_(executor, std::move(socket)),
      flow_(meter, descriptor(), region),
      bbr_restarter_(descriptor()) {
  EnableTcpKeepalive(descriptor());
  // See SetReceiveThreshold.
  if (socket_.stream().is_encrypted()) flow_.SetIdleSkipping(true);
}

Task<Status> PaddingSocket::SendPreamble(std::string preamble) {
  co_return co_await socket_.WriteAll(preamble, kNoDeadline);
}

Task<Status> PaddingSocket::SendWord(uint32_t word) {
  const auto bytes = std::bit_cast<WordBytes>(htole32(word));
  co_return co_await socket_.WriteAll(std::string_view(bytes.data(), bytes.size()), kNoDeadline);
}

Task<Result<uint32_t>> PaddingSocket::ReceiveWord() {
  SetReceiveThreshold(1_B);
  WordBytes bytes{};
  WL_CO_RETURN_IF_ERROR(co_await socket_.ReadExactly(bytes, kNoDeadline));
  co_return le32toh(std::bit_cast<uint32_t>(bytes));
}

Task<Status> PaddingSocket::SendPadding(Bytes& remaining) {
  // Only at the start of a probe, when the former estimate of the rate may be far too low.
  if (const Instant now = ReadClock(); now - std::exchange(send_time_, now) > kMinProbeGap) {
    bbr_restarter_.RestartIfDue(now);
  }
  while (remaining > 0_B) {
    const IoResult result = SendSome(std::min(remaining, kZeroFileSize));
    remaining -= 1_B * result.size;
    flow_.MarkWritten();
    if (result.status == IoStatus::kOk) continue;
    WL_CO_RETURN_IF_ERROR(co_await socket_.WaitUntilReady(result.status, kNoDeadline));
  }
  co_return Status();
}

Task<Status> PaddingSocket::DiscardPadding(Bytes& remaining) {
  while (remaining > 0_B) {
    const IoResult result = DiscardSome(std::min(remaining, kMaxPaddingRequest));
    flow_.MarkRead();
    remaining -= 1_B * result.size;
    if (result.status == IoStatus::kOk) continue;
    SetReceiveThreshold(std::min(remaining, kReceiveBatchSize));
    WL_CO_RETURN_IF_ERROR(co_await socket_.WaitUntilReady(result.status, kNoDeadline));
  }
  co_return Status();
}

IoResult PaddingSocket::SendSome(Bytes max_size) {
  if (socket_.stream().is_encrypted()) {
    static const std::string zeros(kTlsBatchSize, '\0');
    return socket_.stream().Write(std::string_view(zeros).substr(0, max_size.count()));
  }
  off_t offset = 0;
  return ConvertSystemResult(::sendfile(descriptor(), GetZeroFile(), &offset, max_size.count()),
                             IoStatus::kWantWrite);
}

IoResult PaddingSocket::DiscardSome(Bytes max_size) {
  if (socket_.stream().is_encrypted()) {
    thread_local std::vector<char> buffer(kTlsBatchSize);
    return socket_.stream().Read(
        {buffer.data(), std::min<size_t>(buffer.size(), max_size.count())});
  }
  // Not recv(), whose wrapper in sanitizer builds assumes that the buffer is written.
  const ssize_t size =
      ::syscall(SYS_recvfrom, descriptor(), nullptr, max_size.count(), MSG_TRUNC, nullptr, nullptr);
  return size == 0 ? IoResult{IoStatus::kClosed} : ConvertSystemResult(size, IoStatus::kWantRead);
}

void PaddingSocket::SetReceiveThreshold(Bytes size) {
  // A TLS session may already hold some of the bytes.
  if (socket_.stream().is_encrypted() || std::exchange(receive_threshold_, size) == size) return;
  const auto value = static_cast<int>(size.count());
  ::setsockopt(descriptor(), SOL_SOCKET, SO_RCVLOWAT, &value, sizeof value);
}

}  // namespace wavelength
