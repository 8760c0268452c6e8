#include "store/etcd_membership.h"

#include "store/etcd_json.h"

namespace wavelength {
namespace {

using namespace etcd_json;

constexpr Duration kChangeTimeout = 8s;
constexpr Duration kStatusTimeout = 2s;
constexpr Duration kTransferTimeout = 500ms;

std::vector<EtcdMember> DecodeMembers(const boost::json::object& reply) {
  std::vector<EtcdMember> members;
  for (const boost::json::value& element : GetList(reply, "members")) {
    const boost::json::object& member = ToMessage(element);
    const boost::json::array& urls = GetList(member, "peerURLs");
    if (urls.empty() || !urls[0].is_string()) continue;
    members.push_back({std::string(GetString(member, "name")), std::string(urls[0].get_string()),
                       GetInteger(member, "ID")});
    const boost::json::array& client_urls = GetList(member, "clientURLs");
    if (!client_urls.empty() && client_urls[0].is_string())
      members.back().client_url = client_urls[0].get_string();
  }
  return members;
}

Result<std::vector<EtcdMember>> ListMembers(const EtcdGateway& gateway, Duration timeout) {
  WL_ASSIGN_OR_RETURN(const boost::json::object reply,
                      RunBlocking(gateway.CallMethod("cluster/member/list", {}, timeout)));
  return DecodeMembers(reply);
}

// etcd refuses a duplicate of a change, and that refusal could overtake the first reply.
Result<std::vector<EtcdMember>> ChangeMembers(const EtcdGateway& gateway, const std::string& method,
                                              const boost::json::object& request) {
  WL_ASSIGN_OR_RETURN(
      const boost::json::object reply,
      RunBlocking(gateway.CallMethodOnce("cluster/member/" + method, request, kChangeTimeout)));
  return DecodeMembers(reply);
}

// A member with a revoked certificate counts as stopped, since the operator may not control it.
bool IsRunning(const EtcdMember& member, const std::shared_ptr<const TlsContext>& tls,
               const EtcdCredentials* credentials) {
  if (member.client_url.empty()) return false;
  if (credentials && !credentials->CheckServer(member.client_url, *tls, kStatusTimeout))
    return false;
  const EtcdGateway gateway({{member.client_url}, tls});
  const auto status = RunBlocking(gateway.CallMethodOnce("maintenance/status", {}, kStatusTimeout));
  return status && GetInteger(GetMessage(*status, "header"), "member_id") == member.id;
}

}  // namespace

bool HasQuorum(const EtcdGateway& gateway, Duration timeout) {
  return RunBlocking(gateway.CallMethod("kv/range", {{"key", EncodeBytes("/")}}, timeout))
      .has_value();
}

// Deleting a missing key changes nothing, and works with a NOSPACE alarm.
bool CanCommit(const EtcdGateway& gateway, Duration timeout) {
  return RunBlocking(gateway.CallMethod("kv/deleterange", {{"key", EncodeBytes("/")}}, timeout))
      .has_value();
}

Result<std::vector<EtcdMember>> ReplaceEtcdMember(const EtcdGateway& gateway,
                                                  const EtcdMember& member,
                                                  const std::vector<EtcdMember>& configured,
                                                  const std::shared_ptr<const TlsContext>& tls,
                                                  const EtcdCredentials* credentials) {
  WL_ASSIGN_OR_RETURN(std::vector<EtcdMember> members, ListMembers(gateway, kChangeTimeout));
  const size_t new_count =
      members.size() + 1 - std::ranges::count(members, member.peer_url, &EtcdMember::peer_url);
  std::vector<EtcdMember> removals;
  for (const EtcdMember& former : members) {
    const bool is_former_self = former.name == member.name;
    const bool is_surplus =
        new_count > configured.size() &&
        std::ranges::count(configured, former.peer_url, &EtcdMember::peer_url) == 0;
    if (former.peer_url == member.peer_url ||
        ((is_former_self || is_surplus) && !IsRunning(former, tls, credentials))) {
      removals.push_back(former);
    } else if (is_former_self) {
      return MakeError(ErrorCode::kConflict, "{} still runs at {}; stop it there first",
                       member.name, former.peer_url);
    }
  }
  // A retired machine has returned, or this one's configuration is out of date.
  if (removals.empty() && new_count > configured.size()) {
    return MakeError(ErrorCode::kConflict,
                     "the store would have {} running members, but the configuration has {}",
                     new_count, configured.size());
  }
  for (const EtcdMember& former : removals) {
    WL_RETURN_IF_ERROR(ChangeMembers(gateway, "remove", {{"ID", std::to_string(former.id)}}));
  }
  boost::json::object addition;
  addition["peerURLs"].emplace_array().emplace_back(member.peer_url);
  WL_ASSIGN_OR_RETURN(members, ChangeMembers(gateway, "add", addition));
  for (EtcdMember& current : members) {  // A member has no name until it has started.
    if (current.peer_url == member.peer_url) current.name = member.name;
    if (current.name.empty()) current.name = std::to_string(current.id);
  }
  return members;
}

Status TransferEtcdLeadership(const EtcdGateway& leader, std::string_view leader_name) {
  WL_ASSIGN_OR_RETURN(const auto members, ListMembers(leader, kTransferTimeout));
  Status status;
  for (const EtcdMember& member : members) {
    if (member.name == leader_name) continue;
    const auto reply =
        RunBlocking(leader.CallMethod("maintenance/transfer-leadership",
                                      {{"targetID", std::to_string(member.id)}}, kTransferTimeout));
    if (reply) return {};
    status = reply.error();
  }
  return status;
}

}  // namespace wavelength
