#pragma once

#include <boost/json/object.hpp>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/cluster_config.h"
#include "net/task.h"
#include "net/tls.h"

namespace wavelength {

namespace pb::etcd {
class RangeReply;
class RangeRequest;
class TransactionReply;
class TransactionRequest;
}  // namespace pb::etcd

struct EtcdEndpoints {
  std::vector<std::string> urls;          // The client URL of each member; not empty.
  std::shared_ptr<const TlsContext> tls;  // Null for plaintext.
};

// The URL of `port` on the host of `store`, with the cluster's scheme.
std::string FormatEtcdUrl(const ClusterConfig& config, const StoreConfig& store, uint16_t port);
Result<EtcdEndpoints> LoadEtcdEndpoints(const ClusterConfig& config);

// Calls to etcd, with failover between members. A call goes to the etcd leader, and
// is repeated on the next member whenever it has been unanswered for a short interval; the first
// reply wins. A request can therefore be executed more than once, even after the call returns, so
// every write must be conditional or idempotent. kInvalidArgument means that etcd refused the
// request; after any other error the outcome is unknown.
//
// Thread-safe and tied to no executor. Copies share their connections.
class EtcdGateway {
 public:
  static constexpr Duration kDefaultTimeout = 2s;

  explicit EtcdGateway(EtcdEndpoints endpoints);

  // Uses etcd's JSON interface. `method` is the path after "/v3/".
  Task<Result<boost::json::object>> CallMethod(std::string_view method,
                                               const boost::json::object& request,
                                               Duration timeout = kDefaultTimeout) const;
  // For a method that is not idempotent: one attempt, on the member that answered last.
  Task<Result<boost::json::object>> CallMethodOnce(std::string_view method,
                                                   const boost::json::object& request,
                                                   Duration timeout) const;

  // These use gRPC, because etcd converts large values from JSON slowly.
  Task<Result<pb::etcd::RangeReply>> ReadRange(const pb::etcd::RangeRequest& request,
                                               Duration timeout) const;
  // One attempt, on the member of that index in the endpoints.
  Task<Result<pb::etcd::RangeReply>> ReadRangeFromMember(size_t index,
                                                         const pb::etcd::RangeRequest& request,
                                                         Duration timeout) const;
  Task<Result<pb::etcd::TransactionReply>> ExecuteTransaction(
      const pb::etcd::TransactionRequest& request) const;

  size_t GetMemberCount() const;

 private:
  struct Members;
  struct PendingCall;

  // Returns the body of the first reply.
  Task<Result<std::string>> SendUntilAnswered(std::shared_ptr<PendingCall> call,
                                              Duration timeout) const;
  Task<Result<boost::json::object>> CallJsonMethod(std::string_view method,
                                                   const boost::json::object& request,
                                                   Duration timeout, bool is_idempotent) const;
  template <typename Reply>
  Task<Result<Reply>> CallKvMethod(std::string_view method, std::string request, Duration timeout,
                                   std::optional<size_t> only_member = {}) const;
  // Asks each member whether it leads, if `raft_term` is new or the last search is old.
  void UpdateLeader(const Executor& executor, uint64_t raft_term) const;

  std::shared_ptr<Members> members_;
};

}  // namespace wavelength
