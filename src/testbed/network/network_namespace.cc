#include "testbed/network/network_namespace.h"

#include <fcntl.h>
#include <sched.h>

#include <future>

#include "base/child_process.h"
#include "base/file.h"

namespace wavelength {
namespace {

Status WriteProcFile(const std::filesystem::path& path, std::string_view text) {
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_WRONLY));
  return WriteAll(file.get(), text);
}

}  // namespace

Status AcquireNetworkPrivileges() {
  if (NetworkNamespace::Create()) return {};
  const uid_t user = ::geteuid();
  const gid_t group = ::getegid();
  if (::unshare(CLONE_NEWUSER) != 0) return MakeSystemError("create a user namespace");
  // Only the namespace's user 0 keeps its capabilities when it executes ip, tc and nft.
  WL_RETURN_IF_ERROR(WriteProcFile("/proc/self/setgroups", "deny"));
  WL_RETURN_IF_ERROR(WriteProcFile("/proc/self/uid_map", fmt::format("0 {} 1", user)));
  return WriteProcFile("/proc/self/gid_map", fmt::format("0 {} 1", group));
}

Result<NetworkNamespace> NetworkNamespace::Create() {
  // unshare moves the calling thread, so a temporary thread calls it.
  const auto create_namespace = []() -> Result<NetworkNamespace> {
    if (::unshare(CLONE_NEWNET) != 0) return MakeSystemError("create a network namespace");
    WL_ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenFile("/proc/thread-self/ns/net", O_RDONLY));
    return NetworkNamespace(std::move(descriptor));
  };
  return std::async(std::launch::async, create_namespace).get();
}

Status NetworkNamespace::MoveThreadInside() const {
  if (::setns(descriptor(), CLONE_NEWNET) != 0) return MakeSystemError("enter a network namespace");
  return {};
}

Status NetworkNamespace::SetKernelParameter(std::string_view name, std::string_view value) const {
  return RunInside([&] { return WriteProcFile(fmt::format("/proc/sys/net/{}", name), value); });
}

Status NetworkNamespace::RunScript(const std::string& program, std::string_view script) const {
  // The PATH of an ordinary Debian user lacks /usr/sbin.
  const std::string system_path = "/usr/sbin/" + program;
  const bool has_system_path = ::access(system_path.c_str(), X_OK) == 0;
  const ProcessOptions options{.arguments = {has_system_path ? system_path : program,
                                             program == "nft" ? "--file" : "-batch", "-"},
                               .network_namespace_descriptor = descriptor()};
  WL_RETURN_IF_ERROR(RunProcess(options, script));
  return {};
}

}  // namespace wavelength
