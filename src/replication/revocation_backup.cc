#include "replication/revocation_backup.h"

#include <xxhash.h>

#include "base/file.h"
#include "base/number_text.h"
#include "base/valid_name.h"
#include "replication/message_body.h"
#include "replication/origin_broadcast.h"

namespace wavelength {
namespace {

constexpr Duration kReadTimeout = 10s;

std::string EncodeFile(std::string_view payload) {
  return fmt::format("wavelength-revocations 1 {}\n{}",
                     FormatHexWord(XXH3_64bits(payload.data(), payload.size())), payload);
}

// 0 if the copy states none.
int64_t GetUnixTime(const pb::Revocations& revocations, const std::string& name) {
  const auto entry = revocations.unix_time_us_by_node().find(name);
  return entry == revocations.unix_time_us_by_node().end() ? 0 : entry->second;
}

}  // namespace

pb::Revocations RevocationFile::ReadRevocations() const {
  const Result<std::string> contents = ReadFile(path_);
  if (!contents) return {};
  const std::string payload = contents->substr(contents->find('\n') + 1);
  pb::Revocations revocations;
  if (*contents != EncodeFile(payload) || !revocations.ParseFromString(payload)) return {};
  return revocations;
}

Status RevocationFile::MergeRevocations(const pb::Revocations& revocations) {
  const std::scoped_lock lock(mutex_);
  pb::Revocations merged = ReadRevocations();
  bool is_changed = false;
  for (const auto& [name, is_revoked] : revocations.is_revoked_by_node()) {
    auto& states = *merged.mutable_is_revoked_by_node();
    const int64_t time = GetUnixTime(revocations, name);
    if (states.contains(name) && states.at(name) == is_revoked && time <= GetUnixTime(merged, name))
      continue;
    is_changed = true;
    states[name] = is_revoked;
    (*merged.mutable_unix_time_us_by_node())[name] = time;
  }
  return is_changed ? WriteFileAtomically(path_, EncodeFile(merged.SerializeAsString())) : Status();
}

Status SendRevocationsToOrigins(ReplicationContext& context, const OriginAddressMap& origins,
                                const pb::Revocations& revocations, Duration timeout) {
  OriginAddressMap trusted = origins;
  for (const auto& [name, is_revoked] : revocations.is_revoked_by_node()) {
    if (is_revoked) trusted.erase(name);
  }
  const auto responses = SendToOrigins(
      context, trusted,
      {.method = "POST", .target = kRevocationsPath, .body = revocations.SerializeAsString()},
      timeout);
  const auto is_stored = [](const auto& entry) { return entry.second.status == 204; };
  return std::ranges::any_of(responses, is_stored) ? Status() : MakeMissingCopyError();
}

std::set<std::string> CollectRevokedNodes(ReplicationContext& context,
                                          const OriginAddressMap& origins,
                                          const pb::Revocations& backup) {
  const auto responses =
      SendToOrigins(context, origins, {.target = kRevocationsPath}, kReadTimeout);
  if (responses.empty() && !origins.empty()) return {};
  std::map<std::string, pb::Revocations> copies_by_origin;
  std::set<std::string> names;
  const auto add_names = [&](const pb::Revocations& revocations, const std::string& source) {
    for (const auto& [name, is_revoked] : revocations.is_revoked_by_node()) {
      if (is_revoked && name != source && IsValidName(name)) names.insert(name);
    }
  };
  add_names(backup, "");
  for (const auto& [origin, response] : responses) {
    const auto copy = ParseMessageBody<pb::Revocations>(response.body);
    if (response.status == 200 && copy) add_names(copies_by_origin[origin] = *copy, origin);
  }
  // A revoked origin gets no later copy.
  std::erase_if(copies_by_origin, [&](const auto& entry) { return names.contains(entry.first); });
  std::erase_if(names, [&](const std::string& name) {
    std::set<bool> states;
    int64_t newest_time = 0;
    for (const auto& [origin, copy] : copies_by_origin) {
      if (!copy.is_revoked_by_node().contains(name)) continue;
      states.insert(copy.is_revoked_by_node().at(name));
      newest_time = std::max(newest_time, GetUnixTime(copy, name));
    }
    const bool is_revoked_later = backup.is_revoked_by_node().contains(name) &&
                                  backup.is_revoked_by_node().at(name) &&
                                  GetUnixTime(backup, name) > newest_time;
    return name.empty() || (states == std::set{false} && !is_revoked_later);
  });
  return names;
}

}  // namespace wavelength
