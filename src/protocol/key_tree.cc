#include "protocol/key_tree.h"

#include <boost/algorithm/hex.hpp>
#include <sstream>

#include "protocol/http_message.h"
#include "protocol/node.pb.h"
#include "protocol/tokens.h"

namespace wavelength {
namespace {

// Shorter than any flat secret, so that a truncated key file is never taken for one.
constexpr std::string_view kFormatName = "wavelength-keys";
constexpr std::string_view kHeader = "wavelength-keys-1";
constexpr std::string_view kTrailer = "end";

bool IsHexadecimal(std::string_view text) {
  return text.size() % 2 == 0 && text.find_first_not_of("0123456789abcdef") == text.npos;
}

}  // namespace

// Names are encoded, because one with a slash would name a key that another node can derive.
std::string FormatRelayKeyPath(uint32_t shard, std::string_view name) {
  return fmt::format("{}/relay/{}/{}", kNodeKeyPath, shard, EncodeUrlComponent(name));
}

std::string FormatOriginKeyPath(std::string_view name) {
  return fmt::format("{}/origin/{}", kNodeKeyPath, EncodeUrlComponent(name));
}

std::string FormatNodeKeyPath(uint32_t shard, const pb::NodeHello& hello) {
  return hello.role() == pb::ROLE_ORIGIN ? FormatOriginKeyPath(hello.name())
                                         : FormatRelayKeyPath(shard, hello.name());
}

std::string FormatReadKeyPath(std::string_view relay_name) {
  return fmt::format("{}/{}", kReadKeyPath, EncodeUrlComponent(relay_name));
}

bool IsWithinKeyPath(std::string_view path, std::string_view ancestor) {
  if (!path.starts_with(ancestor)) return false;
  return ancestor == kRootKeyPath || path.size() == ancestor.size() || path[ancestor.size()] == '/';
}

KeyTree KeyTree::Generate() {
  KeyTree tree;
  tree.keys_by_path_.emplace(kRootKeyPath, boost::algorithm::unhex(GenerateSecret()));
  return tree;
}

Result<KeyTree> KeyTree::Parse(std::string_view text) {
  KeyTree tree;
  if (!text.starts_with(kFormatName)) {
    tree.flat_secret_ = text;
    return tree;
  }
  std::istringstream words{std::string(text)};
  std::string path;
  if (words >> path; path != kHeader) return MakeInvalidArgument("the header is not {}", kHeader);
  for (std::string key; words >> path && path != kTrailer;) {
    if (!path.starts_with('/') || !(words >> key) || !IsHexadecimal(key)) {
      return MakeInvalidArgument("key {} is not a path and hexadecimal digits",
                                 tree.keys_by_path_.size() + 1);
    }
    tree.keys_by_path_[path] = boost::algorithm::unhex(key);
  }
  if (path != kTrailer) return MakeInvalidArgument("the last line, \"{}\", is missing", kTrailer);
  return tree;
}

std::string KeyTree::Format() const {
  if (flat_secret_) return *flat_secret_ + "\n";
  std::string text = fmt::format("{}\n", kHeader);
  for (const auto& [path, key] : keys_by_path_) {
    text += fmt::format("{} {}\n", path, boost::algorithm::hex_lower(key));
  }
  return fmt::format("{}{}\n", text, kTrailer);
}

std::optional<std::string> KeyTree::FindKey(std::string_view path) const {
  if (flat_secret_) return flat_secret_;
  if (const auto key = keys_by_path_.find(path); key != keys_by_path_.end()) return key->second;
  if (path == kRootKeyPath || !path.starts_with('/')) return std::nullopt;
  const std::optional<std::string> parent_key =
      FindKey(path.substr(0, std::max<size_t>(path.rfind('/'), 1)));
  if (!parent_key) return std::nullopt;
  return boost::algorithm::unhex(Signer(*parent_key).SignMessage("key", path));
}

KeyTree KeyTree::Restrict(std::span<const std::string> paths) const {
  KeyTree tree;
  for (const std::string& path : paths) {
    if (const auto key = FindKey(path)) tree.keys_by_path_[path] = *key;
    for (const auto& entry : keys_by_path_) {
      if (IsWithinKeyPath(entry.first, path)) tree.keys_by_path_.insert(entry);
    }
  }
  return tree;
}

}  // namespace wavelength
