#pragma once

#include <vector>

#include "store/etcd_credentials.h"
#include "store/etcd_gateway.h"
#include "store/etcd_process.h"

// Blocking calls about the members of an etcd cluster.
namespace wavelength {

// Whether the members behind `gateway` answer a linearizable read.
bool HasQuorum(const EtcdGateway& gateway, Duration timeout);

// Whether they commit a write. A member that cannot store one still helps to answer a read.
bool CanCommit(const EtcdGateway& gateway, Duration timeout);

// Removes any member with the peer URL of `member`, and adds one with a new ID, which has cast no
// vote and acknowledged no entry. `configured` includes `member`. While there would be more members
// than those, it also removes those that they lack and that are silent, or revoked according to
// `credentials`. Returns all members. Safe to repeat.
Result<std::vector<EtcdMember>> ReplaceEtcdMember(const EtcdGateway& gateway,
                                                  const EtcdMember& member,
                                                  const std::vector<EtcdMember>& configured,
                                                  const std::shared_ptr<const TlsContext>& tls,
                                                  const EtcdCredentials* credentials = nullptr);

// Asks `leader` to hand over to another member, which spares the cluster an election timeout.
Status TransferEtcdLeadership(const EtcdGateway& leader, std::string_view leader_name);

}  // namespace wavelength
