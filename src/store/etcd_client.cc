#include "store/etcd_client.h"

#include "store/etcd_json.h"

namespace wavelength {
namespace {

using namespace etcd_json;

boost::json::object EncodeKeys(const EtcdKeyRange& keys) {
  return {{"key", EncodeBytes(keys.begin)}, {"range_end", EncodeBytes(keys.end)}};
}

boost::json::object EncodePut(const EtcdEntry& entry) {
  return {{"key", EncodeBytes(entry.key)}, {"value", EncodeBytes(entry.value)}};
}

boost::json::object EncodeOperation(std::string_view kind, boost::json::object request) {
  boost::json::object operation;
  operation[kind] = std::move(request);
  return operation;
}

boost::json::object EncodeTransaction(const EtcdTransaction& transaction) {
  boost::json::array comparisons;
  for (const EtcdCondition& condition : transaction.conditions) {
    boost::json::object comparison = EncodeKeys(condition.keys);
    comparison["target"] = "MOD";
    comparison["result"] = condition.is_negated ? "NOT_EQUAL" : "EQUAL";
    comparison["mod_revision"] = condition.revision;
    comparisons.push_back(std::move(comparison));
  }
  boost::json::array writes;
  for (const EtcdEntry& entry : transaction.puts) {
    writes.push_back(EncodeOperation("request_put", EncodePut(entry)));
  }
  for (const EtcdKeyRange& keys : transaction.deletions) {
    writes.push_back(EncodeOperation("request_delete_range", EncodeKeys(keys)));
  }
  boost::json::object request;
  request["compare"] = std::move(comparisons);
  request["success"] = std::move(writes);
  if (!transaction.puts.empty()) {
    request["failure"].emplace_array().push_back(
        EncodeOperation("request_range", EncodeKeys({transaction.puts.front().key})));
  }
  return request;
}

EtcdPage DecodePage(const boost::json::object& reply) {
  EtcdPage page{.has_more = GetBool(reply, "more"),
                .store_revision = GetInteger(GetMessage(reply, "header"), "revision")};
  for (const boost::json::value& element : GetList(reply, "kvs")) {
    const boost::json::object& entry = ToMessage(element);
    page.entries.push_back(
        {GetBytes(entry, "key"), GetBytes(entry, "value"), GetInteger(entry, "mod_revision")});
  }
  return page;
}

bool IsCommitted(const EtcdTransaction& transaction, const boost::json::object& reply) {
  if (GetBool(reply, "succeeded")) return true;
  const boost::json::array& reads = GetList(reply, "responses");
  if (reads.empty() || transaction.puts.empty()) return false;
  const EtcdPage current = DecodePage(GetMessage(ToMessage(reads.front()), "response_range"));
  return !current.entries.empty() && current.entries[0].value == transaction.puts[0].value;
}

}  // namespace

EtcdKeyRange EtcdKeyRange::FromPrefix(const std::string& prefix) {
  EtcdKeyRange keys{prefix, prefix};
  ++keys.end.back();
  return keys;
}

Task<Result<EtcdPage>> EtcdClient::ReadPage(EtcdQuery query) const {
  boost::json::object request = EncodeKeys(query.keys);
  request["limit"] = query.page_size;
  request["revision"] = query.revision;
  WL_CO_ASSIGN_OR_RETURN(const auto reply,
                         co_await gateway_.CallMethod("kv/range", request, query.timeout));
  co_return DecodePage(reply);
}

Task<Status> EtcdClient::VisitEntries(EtcdQuery query,
                                      std::function<Status(EtcdEntry)> visit) const {
  for (bool has_more = true; has_more;) {
    WL_CO_ASSIGN_OR_RETURN(EtcdPage page, co_await ReadPage(query));
    has_more = page.has_more;
    for (EtcdEntry& entry : page.entries) {
      query.keys.begin = entry.key + '\0';
      WL_CO_RETURN_IF_ERROR(visit(std::move(entry)));
    }
  }
  co_return Status();
}

Task<Status> EtcdClient::CommitTransaction(EtcdTransaction transaction) const {
  const boost::json::object request = EncodeTransaction(transaction);
  WL_CO_ASSIGN_OR_RETURN(const auto reply, co_await gateway_.CallMethod("kv/txn", request));
  if (IsCommitted(transaction, reply)) co_return Status();
  co_return MakeError(ErrorCode::kConflict, "another writer changed a key of the transaction");
}

Task<Status> EtcdClient::PutExpiring(EtcdEntry entry, std::chrono::seconds lifetime) const {
  boost::json::object grant;
  grant["TTL"] = lifetime.count();
  WL_CO_ASSIGN_OR_RETURN(const auto lease, co_await gateway_.CallMethod("lease/grant", grant));
  boost::json::object put = EncodePut(entry);
  put["lease"] = GetString(lease, "ID");
  WL_CO_RETURN_IF_ERROR(co_await gateway_.CallMethod("kv/put", put));
  co_return Status();
}

}  // namespace wavelength
