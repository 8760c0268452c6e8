#pragma once

#include <csignal>
#include <string_view>

namespace wavelength {

// Configures logging, raises the descriptor limit to its maximum, and blocks SIGINT and SIGTERM for
// WaitForTerminationSignal. Call before starting threads. Child processes inherit the signal mask.
void InitializeServerProcess(std::string_view node_name);

// The same for a node, which also keeps SIGHUP for ServeUntilTermination.
void InitializeNodeProcess(std::string_view node_name);

void RaiseDescriptorLimit();

// SIGINT and SIGTERM.
sigset_t GetTerminationSignals();

// Blocks until the process receives SIGINT or SIGTERM.
void WaitForTerminationSignal();
// The same, and reloads the credentials at each SIGHUP.
void ServeUntilTermination();

}  // namespace wavelength
