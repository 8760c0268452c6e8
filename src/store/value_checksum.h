#pragma once

#include <string>
#include <string_view>

// A checksum at the end of a value that is a protobuf message. It has the form of a field, which
// release 0.2.0 ignores, and leaves outdated when it changes the message. docs/store.md has the
// format.
namespace wavelength {

std::string AppendChecksum(std::string_view key, std::string message);

bool HasChecksum(std::string_view value);

// True also for a value without a checksum.
bool MatchesChecksum(std::string_view key, std::string_view value);

// Does nothing to a value without one.
void RemoveChecksum(std::string& value);

}  // namespace wavelength
