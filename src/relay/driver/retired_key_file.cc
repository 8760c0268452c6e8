#include "relay/driver/retired_key_file.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/hex.hpp>
#include <sstream>

#include "base/file.h"
#include "relay/driver/heartbeat_verifier.h"

namespace wavelength {
namespace {

constexpr std::string_view kSignature = "wavelength-retired-keys 1\n";

}  // namespace

RetiredKeyFile::RetiredKeyFile(ClusterSecret secret, std::string key_path,
                               const std::filesystem::path& data_directory)
    : secret_(std::move(secret)),
      key_path_(std::move(key_path)),
      path_(data_directory / "retired-keys") {
  UpdateFile();
}

std::map<std::string, Duration> RetiredKeyFile::ReadExpiriesByKey() const {
  const Result<std::string> contents = ReadFile(path_);
  if (!contents || !contents->starts_with(kSignature)) return {};
  std::map<std::string, Duration> expiries;
  std::istringstream words(contents->substr(kSignature.size()));
  std::string digits;
  for (int64_t expiry_us = 0; words >> digits >> expiry_us;) {
    if (Duration(expiry_us) <= ReadUnixTime()) continue;
    try {
      expiries[boost::algorithm::unhex(digits)] = Duration(expiry_us);
    } catch (const boost::algorithm::hex_decode_error&) {
      return {};
    }
  }
  return expiries;
}

Result<CredentialSource::Commit> RetiredKeyFile::PrepareReload() {
  return Commit([this] { UpdateFile(); });
}

void RetiredKeyFile::UpdateFile() {
  std::map<std::string, Duration> expiries = ReadExpiriesByKey();
  for (const std::string& key : std::exchange(accepted_keys_, {}))
    expiries[key] = ReadUnixTime() + kHeartbeatTokenExtension;
  const auto trees = secret_.GetTrees();
  for (const KeyTree& tree : *trees) {
    if (auto key = tree.FindKey(key_path_)) accepted_keys_.insert(std::move(*key));
  }
  std::string lines;
  for (const auto& [key, expiry] : expiries) {
    if (!accepted_keys_.contains(key))
      lines += fmt::format("{} {}\n", boost::algorithm::hex_lower(key), expiry.count());
  }
  Status status = lines.empty() ? RemoveRecursively(path_) : CreateDirectories(path_.parent_path());
  if (status && !lines.empty())
    status = WriteFileAtomically(path_, std::string(kSignature) + lines, {.mode = 0600});
  if (!status) spdlog::warn("Cannot store the retired keys: {}", status.error().message);
}

}  // namespace wavelength
