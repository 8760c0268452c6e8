#pragma once

#include <map>

#include "net/http_client.h"
#include "store/etcd_digest.h"
#include "store/start_policy.h"

namespace wavelength {

// A supervisor's routes for the others. The second takes `revision`, and answers from the disk that
// etcd has not used yet, or with 404.
inline constexpr char kStoreStatePath[] = "/v1/store/state";
inline constexpr char kStoreDigestPath[] = "/v1/store/digest";

boost::json::value EncodeMemberState(const StoreMemberState& state);
HttpResponse EncodeDigestResponse(std::optional<EtcdDigest> digest);

struct PeerStates {
  std::vector<StoreMemberState> states;  // Of the supervisors that answered.
  Status status;                         // An error unless all did.
};

// Queries the supervisors and members of a store. Thread-safe; its methods block. `config` must
// outlive it.
class StorePeers {
 public:
  StorePeers(const ClusterConfig& config, std::string own_name,
             const std::shared_ptr<const TlsContext>& tls);

  PeerStates FetchOtherStates();
  // A supervisor states the revision of its last poll. This raises that of each running member to
  // the committed one, if the member answers.
  void RefreshRevisions(std::span<StoreMemberState> states);
  // A DigestReader for any member.
  Result<std::optional<EtcdDigest>> FetchDigest(const StoreMemberState& member,
                                                EtcdRevision revision, const std::stop_token& stop);

 private:
  const ClusterConfig& config_;
  const std::string own_name_;
  HttpClient http_;
  std::map<std::string, EtcdClient> members_;
};

}  // namespace wavelength
