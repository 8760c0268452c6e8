#include "testbed/load/play_starter.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace wavelength {
namespace {

// At about 1 ms each, the handshakes of a batch take less than a tenth of a play's hedge delay.
constexpr int kMaxBatchSize = 32;
// A handshake passes the thread's queue twice. With a shorter wait there, a hedge is due to its
// first attempt's server and not to that queue.
constexpr Duration kMaxQueueTimeForHedges = 50ms;
// However slow the thread is, the plays of a failed relay continue after this time.
constexpr Duration kMaxAttemptDelay = 2s;

Task<> DoNothing() { co_return; }

template <typename Function>
Function TakeFirst(std::deque<Function>& queue) {
  Function function = std::move(queue.front());
  queue.pop_front();
  return function;
}

}  // namespace

void PlayStarter::StartPlay(std::function<void()> start_play) {
  if (batch_size_ == kMaxBatchSize) return waiting_plays_.push_back(std::move(start_play));
  if (handshake_executor_ && ++batch_size_ == kMaxBatchSize) AwaitHandshakeThread();
  start_play();
}

void PlayStarter::DeferAttempt(std::function<bool()> send_attempt) {
  waiting_attempts_.push_back({std::move(send_attempt), ReadClock()});
  AwaitHandshakeThread();
}

void PlayStarter::AwaitHandshakeThread() {
  if (!std::exchange(is_awaiting_thread_, true)) SpawnTask(executor_, SendNextBatch());
}

Task<> PlayStarter::SendNextBatch() {
  const Instant start_time = ReadClock();
  co_await boost::asio::co_spawn(handshake_executor_, DoNothing(), boost::asio::use_awaitable);
  const Instant now = ReadClock();
  is_awaiting_thread_ = false;
  batch_size_ = 0;
  const bool has_caught_up = now - start_time < kMaxQueueTimeForHedges && waiting_plays_.empty();
  while (!waiting_attempts_.empty() && batch_size_ < kMaxBatchSize &&
         (has_caught_up || now - waiting_attempts_.front().time >= kMaxAttemptDelay)) {
    if (TakeFirst(waiting_attempts_).send()) ++batch_size_;
  }
  while (!waiting_plays_.empty() && batch_size_ < kMaxBatchSize) {
    StartPlay(TakeFirst(waiting_plays_));
  }
  if (!waiting_attempts_.empty() || batch_size_ == kMaxBatchSize) AwaitHandshakeThread();
}

}  // namespace wavelength
