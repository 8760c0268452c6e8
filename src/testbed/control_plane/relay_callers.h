#pragma once

#include <filesystem>
#include <map>

#include "protocol/api_codec.h"
#include "relay/driver/call_gateway.h"

namespace wavelength {

// Passes viewers' calls to the leaders through one CallGateway for each relay of a cluster. The
// viewers have no connections, since those cost only the relays. Thread-safe.
class RelayCallers {
 public:
  // `config_file` is beside the keys of all relays. Returns once every gateway gets an answer.
  static Result<std::unique_ptr<RelayCallers>> Start(const std::filesystem::path& config_file);

  // Chooses by `random_bits` among the region's relays other than `excluded_relay`, if it has any.
  const std::string& SelectRelay(uint32_t region_index, uint64_t random_bits,
                                 std::string_view excluded_relay) const;

  // A call other than a play is repeated while it is refused for overload or lack of a leader.
  Task<Result<ApiReply>> SendCall(std::string relay, const StreamCall& call,
                                  const StreamCredentials& credentials);

 private:
  RelayCallers(ClusterConfig config, const NodeCredentials& credentials);

  Task<Status> WaitForAnswers();
  // Stands for the leader's commands, from which a real relay knows it.
  Task<> FollowLeader(ControllerConfig controller, std::shared_ptr<const TlsContext> tls);

  const ClusterConfig config_;
  std::map<std::string, CallGateway, std::less<>> gateways_;  // By relay.
  std::vector<std::vector<std::string>> relays_by_region_;
  std::map<uint32_t, uint64_t> newest_sequences_;  // Of each shard's log. Used only by loop_.
  EventLoop loop_{"leaders"};
};

}  // namespace wavelength
