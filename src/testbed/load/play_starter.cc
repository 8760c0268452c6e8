#include "testbed/load/play_starter.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace wavelength {
namespace {

// A play's first hedge is due before this. One that still has no TCP connection leaves the window,
// so that the other plays are sent although its servers are unreachable.
constexpr Duration kConnectTimeout = 500ms;
constexpr Duration kExpiryInterval = 100ms;

Task<> DoNothing() { co_return; }

}  // namespace

void PlayStarter::set_handshake_executor(Executor executor) {
  handshake_executor_ = std::move(executor);
  SpawnTask(executor_, ExpireConnectingPlays());
}

void PlayStarter::StartPlay(std::function<const TlsContext*()> start_play) {
  waiting_plays_.push_back(std::move(start_play));
  StartWaitingPlays();
}

void PlayStarter::StartWaitingPlays() {
  while (!waiting_plays_.empty() && connecting_plays_.size() < window_.size()) {
    const auto start_play = std::move(waiting_plays_.front());
    waiting_plays_.pop_front();
    const TlsContext* tls = start_play();
    if (tls && handshake_executor_) connecting_plays_.push_back({tls, ReadClock()});
  }
}

void PlayStarter::HandleConnection(const TlsContext& tls) {
  const auto play = std::ranges::find(connecting_plays_, &tls, &ConnectingPlay::tls);
  if (play == connecting_plays_.end()) return;
  play->tls = nullptr;
  SpawnTask(executor_, AwaitHandshakeThread(play));
}

Task<> PlayStarter::AwaitHandshakeThread(ConnectingPlays::iterator play) {
  co_await boost::asio::co_spawn(handshake_executor_, DoNothing(), boost::asio::use_awaitable);
  window_.AddSample(ReadClock() - play->start_time, !waiting_plays_.empty());
  connecting_plays_.erase(play);
  StartWaitingPlays();
}

Task<> PlayStarter::ExpireConnectingPlays() {
  while (true) {
    co_await SleepFor(kExpiryInterval);
    const Instant now = ReadClock();
    const size_t expired_count = connecting_plays_.remove_if([&](const ConnectingPlay& play) {
      return play.tls != nullptr && now - play.start_time >= kConnectTimeout;
    });
    for (size_t index = 0; index < expired_count; ++index) window_.AddTimeout();
    StartWaitingPlays();
  }
}

}  // namespace wavelength
