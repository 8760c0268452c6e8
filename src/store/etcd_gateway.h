#pragma once

#include <boost/json/object.hpp>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/cluster_config.h"
#include "net/task.h"
#include "net/tls.h"

namespace wavelength {

struct EtcdEndpoints {
  std::vector<std::string> urls;          // The client URL of each member; not empty.
  std::shared_ptr<const TlsContext> tls;  // Null for plaintext.
};

// The URL of `port` on the host of `store`, with the cluster's scheme.
std::string FormatEtcdUrl(const ClusterConfig& config, const StoreConfig& store, uint16_t port);
Result<EtcdEndpoints> LoadEtcdEndpoints(const ClusterConfig& config);

// Calls to etcd's JSON gateway, with failover between members. A call goes to the etcd leader, and
// is repeated on the next member whenever it has been unanswered for a short interval; the first
// reply wins. A request can therefore be executed more than once, even after the call returns, so
// every write must be conditional or idempotent.
//
// Thread-safe and tied to no executor. Copies share their connections.
class EtcdGateway {
 public:
  static constexpr Duration kDefaultTimeout = 2s;

  explicit EtcdGateway(EtcdEndpoints endpoints);

  // `method` is the path after "/v3/". kInvalidArgument means that etcd refused the request; after
  // any other error the outcome is unknown.
  Task<Result<boost::json::object>> CallMethod(std::string_view method,
                                               const boost::json::object& request,
                                               Duration timeout = kDefaultTimeout) const;

 private:
  struct Members;
  struct PendingCall;

  std::shared_ptr<Members> members_;
};

}  // namespace wavelength
