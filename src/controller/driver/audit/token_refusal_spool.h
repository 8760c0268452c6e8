#pragma once

#include <filesystem>
#include <vector>

#include "base/file_descriptor.h"
#include "protocol/log.pb.h"

namespace wavelength {

// The token refusals that are not in the log yet, in a file that outlasts a crash of the process;
// docs/audit.md has the format. It is never synced and ignores errors, because anyone can cause a
// refusal. Not thread-safe.
class TokenRefusalSpool {
 public:
  explicit TokenRefusalSpool(const std::filesystem::path& data_directory)
      : path_(data_directory / "token-refusals") {}

  // Those without a reason are summed for each kind of token.
  std::vector<pb::TokenRefusalRecord> ReadRefusals() const;
  void ReplaceRefusals(const std::vector<pb::TokenRefusalRecord>& refusals);
  void AppendRefusal(const pb::TokenRefusalRecord& refusal);

  bool is_empty() const { return is_empty_; }

 private:
  const std::filesystem::path path_;
  FileDescriptor file_;  // Open for appending, unless the spool is empty.
  bool is_empty_ = true;
};

}  // namespace wavelength
