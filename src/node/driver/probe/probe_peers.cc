#include "node/driver/probe/probe_peers.h"

#include <algorithm>

#include "base/random.h"

namespace wavelength {
namespace {

// With few peers, several connections to each overcome the limits of one.
constexpr size_t kMinConnectionCount = 4;
constexpr size_t kMaxConnectionCountPerRole = 6;

void RepeatPeers(ProbePeers& peers) {
  for (size_t index = 0; index < peers.size() && peers.size() < kMinConnectionCount; ++index) {
    peers.push_back(pb::NodeHello(peers[index]));
  }
}

}  // namespace

ProbePeers SelectLinkProbePeers(const pb::PeerList& peers, uint64_t seed) {
  ProbePeers selection;
  for (const pb::NodeRole role : {pb::ROLE_ORIGIN, pb::ROLE_RELAY}) {
    ProbePeers candidates;
    std::ranges::copy_if(peers.peers(), std::back_inserter(candidates),
                         [role](const pb::NodeHello& peer) { return peer.role() == role; });
    std::ranges::sort(candidates, {}, [seed](const pb::NodeHello& peer) {
      return DeriveSeed(seed, std::hash<std::string>()(peer.probe_address()));
    });
    candidates.resize(std::min(candidates.size(), kMaxConnectionCountPerRole));
    RepeatPeers(candidates);
    selection.insert(selection.end(), candidates.begin(), candidates.end());
  }
  return selection;
}

std::map<std::string, ProbePeers> SelectPathProbePeers(const pb::PeerList& peers) {
  std::map<std::string, ProbePeers> peers_by_region;
  for (const pb::NodeHello& peer : peers.peers()) {
    if (peer.role() == pb::ROLE_RELAY) peers_by_region[peer.region()].push_back(peer);
  }
  for (auto& [region, relays] : peers_by_region) RepeatPeers(relays);
  return peers_by_region;
}

}  // namespace wavelength
