#pragma once

#include <future>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace wavelength {

// Gives this process the right to create network namespaces, by moving it to a user namespace of
// its own unless it has that right already. Call while the process has one thread.
Status AcquireNetworkPrivileges();

// An unnamed network namespace. It disappears, with its links, when this object and the last
// process in it have ended.
class NetworkNamespace {
 public:
  static Result<NetworkNamespace> Create();

  int descriptor() const { return descriptor_.get(); }

  // Moves the calling thread, and the threads that it starts afterwards, into the namespace.
  Status MoveThreadInside() const;

  // Calls `function`, which returns a Status or a Result, on a temporary thread in the namespace.
  auto RunInside(const auto& function) const {
    const auto call_inside = [&]() -> decltype(function()) {
      WL_RETURN_IF_ERROR(MoveThreadInside());
      return function();
    };
    return std::async(std::launch::async, call_inside).get();
  }

  // `name` is a path below /proc/sys/net.
  Status SetKernelParameter(std::string_view name, std::string_view value) const;

  // Runs `program` (ip, tc or nft) in the namespace on a script of its commands.
  Status RunScript(const std::string& program, std::string_view script) const;

 private:
  explicit NetworkNamespace(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  FileDescriptor descriptor_;
};

}  // namespace wavelength
