#include "node/driver/probe/probe_server.h"

#include "node/driver/short_text.h"

namespace wavelength {
namespace {

constexpr Duration kModeTimeout = 5s;

}  // namespace

Task<> ProbeServer::ServeConnection(StreamSocket stream) {
  const Executor executor = co_await kCurrentExecutor;
  AsyncSocket unmetered(executor, std::move(stream));
  char mode = 0;
  if (!co_await unmetered.ReadExactly(std::span(&mode, 1), ReadClock() + kModeTimeout)) co_return;
  if (static_cast<ProbeMode>(mode) == ProbeMode::kForward) {
    co_await forwarder_.ServeConnection(unmetered);
    co_return;
  }
  const bool has_region = static_cast<ProbeMode>(mode) == ProbeMode::kPullForRegion;
  const bool is_pull = has_region || static_cast<ProbeMode>(mode) == ProbeMode::kPull;
  Result<std::string> region = std::string();
  if (has_region) region = co_await ReceiveShortText(unmetered, ReadClock() + kModeTimeout);
  if (!region) co_return;
  PaddingSocket socket(executor, unmetered.Release(), is_pull ? egress_meter_ : ingress_meter_,
                       *region);
  if (is_pull) {
    co_await ServePulls(socket);
  } else {
    Bytes unlimited(INT64_MAX);
    co_await socket.DiscardPadding(unlimited);
  }
}

void ProbeServer::SetEgressRates(Rate limit, Rate idle_rate) {
  const std::scoped_lock lock(mutex_);
  budget_.SetRates(limit, idle_rate);
}

Task<Status> ProbeServer::ServePulls(PaddingSocket& socket) {
  while (true) {
    WL_CO_ASSIGN_OR_RETURN(const uint32_t requested, co_await socket.ReceiveWord());
    Bytes granted = GrantPadding(std::min(Bytes(requested), kMaxPaddingRequest));
    WL_CO_RETURN_IF_ERROR(co_await socket.SendWord(granted.count()));
    WL_CO_RETURN_IF_ERROR(co_await socket.SendPadding(granted));
  }
}

Bytes ProbeServer::GrantPadding(Bytes requested) {
  const std::scoped_lock lock(mutex_);
  const Instant now = ReadClock();
  if (media_pacer_ != nullptr) {
    const Bytes total = media_pacer_->GetConsumedSize();
    budget_.AddOwnTraffic(total - std::exchange(counted_media_, total), now);
  }
  return budget_.GrantPadding(requested, now);
}

}  // namespace wavelength
