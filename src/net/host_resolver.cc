#include "net/host_resolver.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "net/async_event.h"

namespace wavelength {
namespace {

using AddressList = std::vector<boost::asio::ip::address>;

struct Lookup {
  AsyncEvent completion;
  Result<AddressList> addresses;  // Set before `completion`.
};

struct LookupTable {
  std::mutex mutex;
  std::map<std::string, std::vector<std::weak_ptr<Lookup>>> lookups_by_host;
};

Result<AddressList> ResolveBlocking(const std::string& host) {
  boost::asio::io_context context(1);
  boost::system::error_code error;
  const auto entries = boost::asio::ip::tcp::resolver(context).resolve(host, "0", error);
  if (error) return MakeError(ErrorCode::kIo, "cannot resolve {}: {}", host, error.message());
  AddressList addresses;
  for (const auto& entry : entries) addresses.push_back(entry.endpoint().address());
  return addresses;
}

void CompleteLookups(const std::shared_ptr<LookupTable>& table, const std::string& host) {
  const Result<AddressList> addresses = ResolveBlocking(host);
  const std::lock_guard lock(table->mutex);
  const auto entry = table->lookups_by_host.extract(host);
  for (const std::weak_ptr<Lookup>& waiter : entry.mapped()) {
    const std::shared_ptr<Lookup> lookup = waiter.lock();
    if (!lookup) continue;
    lookup->addresses = addresses;
    lookup->completion.Notify();
  }
}

Result<std::shared_ptr<Lookup>> StartLookup(const std::string& host) {
  static const auto kTable = std::make_shared<LookupTable>();
  const std::lock_guard lock(kTable->mutex);
  try {
    if (!kTable->lookups_by_host.contains(host))
      std::thread(CompleteLookups, kTable, host).detach();
  } catch (const std::system_error& error) {
    return MakeError(ErrorCode::kIo, "cannot resolve {}: {}", host, error.what());
  }
  auto lookup = std::make_shared<Lookup>();
  kTable->lookups_by_host[host].push_back(lookup);
  return lookup;
}

}  // namespace

Task<Result<AddressList>> ResolveHost(std::string host, Instant deadline) {
  WL_CO_ASSIGN_OR_RETURN(const std::shared_ptr<Lookup> lookup, StartLookup(host));
  const bool is_complete = co_await lookup->completion.Wait(deadline - ReadClock());
  if (is_complete) co_return lookup->addresses;
  co_return MakeError(ErrorCode::kTimeout, "cannot resolve {}: the resolver does not answer", host);
}

}  // namespace wavelength
