#include "store/store_node.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/file.h"
#include "net/http_server.h"
#include "net/server_process.h"
#include "store/store_supervisor.h"

namespace wavelength {
namespace {

// A second supervisor would replace the running member and delete its files.
Result<FileDescriptor> LockDataDirectory(const std::filesystem::path& path) {
  WL_RETURN_IF_ERROR(CreateDirectories(path));
  WL_ASSIGN_OR_RETURN(FileDescriptor directory, OpenFile(path, O_RDONLY));
  if (::flock(directory.get(), LOCK_EX | LOCK_NB) == 0) return directory;
  return MakeError(ErrorCode::kConflict, "data_directory {} is in use by another process",
                   path.native());
}

}  // namespace

Status RunStoreNode(const ClusterConfig& config, std::string_view name, bool trusts_disk) {
  WL_ASSIGN_OR_RETURN(const StoreConfig* store, FindConfigEntry(config.stores, "store", name));
  if (const auto version = RunProcess({.arguments = {"etcd", "--version"}}); !version) {
    return version.error().WithContext("the package etcd-server is required");
  }
  WL_ASSIGN_OR_RETURN(const FileDescriptor lock, LockDataDirectory(store->data_directory));
  WL_ASSIGN_OR_RETURN(const EtcdEndpoints endpoints, LoadEtcdEndpoints(config));
  InitializeServerProcess(name);

  StoreSupervisor supervisor({config, *store, endpoints.tls, trusts_disk});
  HttpRouter router;
  supervisor.AddRoutes(router);
  const NodeConfig listener{.host = store->bind_address};
  WL_ASSIGN_OR_RETURN(
      const auto server,
      StartHttpServer({.listen = {listener.FormatAddress(store->http_port), endpoints.tls}},
                      std::move(router)));
  supervisor.Start();
  WaitForTerminationSignal();
  return {};
}

}  // namespace wavelength
