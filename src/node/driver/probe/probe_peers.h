#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/node.pb.h"

namespace wavelength {

// One entry for each connection, so a peer can be repeated.
using ProbePeers = std::vector<pb::NodeHello>;

// Some origins and some relays, for the probes of a node's own link. `seed` should differ between
// nodes, so that they select different peers.
ProbePeers SelectLinkProbePeers(const pb::PeerList& peers, uint64_t seed);

// The relays of each region, for the padding of an origin's paths.
std::map<std::string, ProbePeers> SelectPathProbePeers(const pb::PeerList& peers);

}  // namespace wavelength
