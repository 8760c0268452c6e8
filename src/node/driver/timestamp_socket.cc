#include "node/driver/timestamp_socket.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <map>

#include "net/async_socket.h"
#include "net/tcp_socket.h"

namespace wavelength {
namespace {

constexpr std::string_view kSignaturePurpose = "timestamp";
constexpr Duration kResolveTimeout = 2s;
// A peer's host name can get another address.
constexpr Duration kAddressLifetime = 10s;

struct Datagram {
  struct Fields {
    boost::endian::little_uint32_t peer_id = 0;
    boost::endian::little_uint32_t is_reply = 0;
    boost::endian::little_int64_t request_time_us = 0;
    boost::endian::little_int64_t request_arrival_time_us = 0;
    boost::endian::little_int64_t reply_time_us = 0;
    boost::endian::little_int64_t ingress_delay_us = 0;
    boost::endian::little_uint32_t stolen_cpu_percent = 0;
  };

  std::string Sign(const Signer& signer) const {
    return signer.SignMessage(kSignaturePurpose,
                              {reinterpret_cast<const char*>(&fields), sizeof(fields)});
  }

  Fields fields;
  std::array<char, Signer::kSignatureLength> signature{};
  std::array<char, 28> padding{};
};
static_assert(sizeof(Datagram) == TimestampSocket::kDatagramSize.count());

Datagram EncodeMessage(const TimestampMessage& message, const Signer& signer) {
  Datagram datagram{{message.peer_id, message.is_reply ? 1U : 0U,
                     message.request_time.time_since_epoch().count(),
                     message.request_arrival_time.time_since_epoch().count(),
                     message.reply_time.time_since_epoch().count(), message.ingress_delay.count(),
                     message.stolen_cpu_percent}};
  std::ranges::copy(datagram.Sign(signer), datagram.signature.begin());
  return datagram;
}

std::optional<TimestampMessage> DecodeMessage(const Datagram& datagram, const Signer& signer) {
  if (!signer.HasSigned({datagram.signature.data(), datagram.signature.size()},
                        std::bind_front(&Datagram::Sign, &datagram))) {
    return std::nullopt;
  }
  const Datagram::Fields& fields = datagram.fields;
  return TimestampMessage{fields.peer_id,
                          Instant(Duration(fields.request_time_us.value())),
                          fields.is_reply != 0,
                          Instant(Duration(fields.request_arrival_time_us.value())),
                          Instant(Duration(fields.reply_time_us.value())),
                          Duration(fields.ingress_delay_us.value()),
                          fields.stolen_cpu_percent};
}

// The kernel's timestamp is of the wall clock. With this order of the two readings, a preemption
// between them makes the result later, and so cannot lower the least delay of a path.
Instant GetArrivalTime(msghdr& header) {
  const Duration unix_time = ReadUnixTime();
  const Instant now = ReadClock();
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMP) return now;
  timeval time{};
  std::memcpy(&time, CMSG_DATA(control), sizeof(time));
  return now - std::max(unix_time - 1s * time.tv_sec - 1us * time.tv_usec, Duration());
}

class UdpTimestampSocket final : public TimestampSocket {
 public:
  UdpTimestampSocket(const Executor& executor, FileDescriptor descriptor, bool is_ipv6,
                     ClusterSecret secret, Handlers handlers)
      : executor_(executor),
        socket_(executor, StreamSocket(std::move(descriptor))),
        is_ipv6_(is_ipv6),
        secret_(std::move(secret)),
        handlers_(std::move(handlers)) {}

  void SendRequest(const std::string& address, TimestampMessage request) override {
    Peer& peer = peers_[address];
    request.request_time = ReadClock();
    if (request.request_time >= peer.expiry_time) {
      peer.expiry_time = request.request_time + kAddressLifetime;
      SpawnTask(executor_, ResolvePeer(address));
    }
    if (peer.endpoint) SendMessage(request, *peer.endpoint);
  }

  int64_t GetSentCount() const override { return sent_count_; }
  int64_t GetReceivedCount() const override { return received_count_; }

  Task<> ReceiveMessages() {
    // A flood of datagrams must not keep the other tasks from running.
    constexpr int kMaxConsecutiveCount = 64;
    while (true) {
      int count = 0;
      while (count < kMaxConsecutiveCount && ReceiveMessage()) ++count;
      if (count == kMaxConsecutiveCount) {
        co_await SleepFor(0us);
      } else {
        co_await socket_.WaitUntilReady(IoStatus::kWantRead, ReadClock() + 1h);
      }
    }
  }

 private:
  struct Peer {
    std::optional<TcpEndpoint> endpoint;
    Instant expiry_time = Instant::min();
  };

  Task<> ResolvePeer(std::string address) {
    const auto endpoints = co_await ResolveAddress(address, ReadClock() + kResolveTimeout);
    if (!endpoints) co_return;
    // Linux lets an IPv6 socket send to an IPv4 address, but not the reverse.
    const auto endpoint = std::ranges::find_if(
        *endpoints, [&](const TcpEndpoint& entry) { return is_ipv6_ || entry.address().is_v4(); });
    if (endpoint != endpoints->end()) peers_[address].endpoint = *endpoint;
  }

  void SendMessage(const TimestampMessage& message, const TcpEndpoint& endpoint) {
    const Datagram datagram = EncodeMessage(message, secret_.GetSigner(kProbeKeyPath));
    sent_count_ += ::sendto(socket_.stream().descriptor(), &datagram, sizeof(datagram), 0,
                            endpoint.data(), endpoint.size()) > 0;
  }

  // Returns false if no datagram waits.
  bool ReceiveMessage() {
    Datagram datagram;
    TcpEndpoint sender;
    iovec buffer{&datagram, sizeof(datagram)};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timeval))> control{};
    msghdr header{.msg_name = sender.data(),
                  .msg_namelen = static_cast<socklen_t>(sender.capacity()),
                  .msg_iov = &buffer,
                  .msg_iovlen = 1,
                  .msg_control = control.data(),
                  .msg_controllen = control.size()};
    const ssize_t size = ::recvmsg(socket_.stream().descriptor(), &header, MSG_TRUNC);
    if (size != sizeof(datagram)) return size >= 0;
    const Instant arrival_time = GetArrivalTime(header);
    const auto message = DecodeMessage(datagram, secret_.GetSigner(kProbeKeyPath));
    if (!message) return true;
    ++received_count_;
    if (message->is_reply) {
      handlers_.handle_reply(*message, arrival_time);
    } else {
      SendMessage(handlers_.make_reply(*message, arrival_time), sender);
    }
    return true;
  }

  const Executor executor_;
  AsyncSocket socket_;
  const bool is_ipv6_;
  const ClusterSecret secret_;
  const Handlers handlers_;
  std::map<std::string, Peer> peers_;  // By address.
  int64_t sent_count_ = 0;
  int64_t received_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<TimestampSocket>> TimestampSocket::Open(const Executor& executor,
                                                               const std::string& address,
                                                               ClusterSecret secret,
                                                               Handlers handlers) {
  WL_ASSIGN_OR_RETURN(const std::vector<TcpEndpoint> endpoints,
                      RunBlocking(ResolveAddress(address, ReadClock() + kResolveTimeout)));
  const TcpEndpoint& endpoint = endpoints.front();
  FileDescriptor descriptor(
      ::socket(endpoint.protocol().family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor || ::bind(descriptor.get(), endpoint.data(), endpoint.size()) != 0)
    return MakeSystemError(fmt::format("cannot receive UDP timestamps on {}", address));
  EnableSocketOption(descriptor, SOL_SOCKET, SO_TIMESTAMP);
  auto socket = std::make_unique<UdpTimestampSocket>(executor, std::move(descriptor),
                                                     endpoint.address().is_v6(), std::move(secret),
                                                     std::move(handlers));
  SpawnTask(executor, socket->ReceiveMessages());
  return socket;
}

}  // namespace wavelength
