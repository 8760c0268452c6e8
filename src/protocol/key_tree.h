#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

// The cluster secret is the root of a tree of keys. A key yields the keys below its path and no
// others, so each host gets only the subtrees that it needs. See journal/role-credentials.md.
namespace wavelength {

namespace pb {
class NodeHello;
}  // namespace pb

inline constexpr std::string_view kRootKeyPath = "/";
// Only controllers have these two. One signs stream IDs, and the other what controllers forward.
inline constexpr std::string_view kStreamKeyPath = "/stream";
inline constexpr std::string_view kControllerKeyPath = "/controller";
// Below it, each relay and origin has the key of its control connections and its media URLs.
inline constexpr std::string_view kNodeKeyPath = "/node";
// Every origin has this subtree.
inline constexpr std::string_view kOriginKeyPath = "/origin";
inline constexpr std::string_view kReplicaKeyPath = "/origin/replica";
inline constexpr std::string_view kReadKeyPath = "/origin/read";
// Every relay and origin has it. It permits only probe traffic.
inline constexpr std::string_view kProbeKeyPath = "/probe";
inline constexpr size_t kMaxKeyPathLength = 128;

// A relay's key is valid in one shard, so that no other shard has to know of its revocation.
std::string FormatRelayKeyPath(uint32_t shard, std::string_view name);
std::string FormatOriginKeyPath(std::string_view name);
// One of these two, for a node that registers in `shard`.
std::string FormatNodeKeyPath(uint32_t shard, const pb::NodeHello& hello);
// The key with which a relay reads from the origins.
std::string FormatReadKeyPath(std::string_view relay_name);

// Whether `path` is `ancestor` or lies below it.
bool IsWithinKeyPath(std::string_view path, std::string_view ancestor);

// The keys in one file of a cluster secret; docs/security.md has the format.
class KeyTree {
 public:
  static KeyTree Generate();
  // Text without the format's header is a flat secret, which is itself the key of every path.
  static Result<KeyTree> Parse(std::string_view text);
  std::string Format() const;

  bool is_flat() const { return flat_secret_.has_value(); }
  // Absent if this tree has no key at or above `path`.
  std::optional<std::string> FindKey(std::string_view path) const;
  // Returns a tree that has only this one's keys at and below `paths`. It is not flat.
  KeyTree Restrict(std::span<const std::string> paths) const;
  bool IsEmpty() const { return !is_flat() && keys_by_path_.empty(); }

 private:
  std::optional<std::string> flat_secret_;
  std::map<std::string, std::string, std::less<>> keys_by_path_;
};

}  // namespace wavelength
