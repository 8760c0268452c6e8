#include "controller/driver/store_fence.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string.hpp>
#include <cstdlib>

#include "base/file.h"
#include "base/number_text.h"
#include "base/periodic_thread.h"
#include "protocol/store_order.h"

namespace wavelength {
namespace {

constexpr char kIdentityKey[] = "/wavelength/identity";
// It holds the times of the store that has superseded this controller's, as in a notice.
constexpr char kMarkerName[] = "superseded-by";
constexpr Duration kPollInterval = 250ms;
constexpr Duration kStartPollInterval = 10ms;  // While the replay waits for the identity.

Result<pb::StoreIdentity> ReadIdentity(const EtcdClient& etcd) {
  WL_ASSIGN_OR_RETURN(
      const EtcdPage page,
      RunBlocking(etcd.ReadPage({.keys = {kIdentityKey}, .rejects_wrong_checksums = true})));
  pb::StoreIdentity identity;
  if (page.entries.empty() || identity.ParseFromString(page.entries[0].value)) return identity;
  return MakeError(ErrorCode::kDataLoss, "etcd key {} has a malformed value", kIdentityKey);
}

// The creation time is 0 if the store is too full for the key.
Result<pb::StoreIdentity> ReadOrCreateIdentity(const EtcdClient& etcd) {
  WL_ASSIGN_OR_RETURN(pb::StoreIdentity identity, ReadIdentity(etcd));
  if (identity.creation_time_us() != 0) return identity;
  identity.set_creation_time_us(ReadUnixTime().count());
  std::ignore = RunBlocking(etcd.CommitTransaction(
      {.conditions = {{{kIdentityKey}}},
       .puts = {MakeChecksummedEntry(kIdentityKey, identity.SerializeAsString())}}));
  return ReadIdentity(etcd);
}

std::vector<int64_t> ListStoreTimes(const pb::StoreIdentity& identity) {
  std::vector<int64_t> times_us{identity.creation_time_us()};
  std::ranges::copy(identity.replaced_times_us(), std::back_inserter(times_us));
  return times_us;
}

// `time_text` is the result of ListStoreTimes for a restored store, joined by commas.
std::optional<pb::StoreIdentity> ParseStoreTimes(std::string_view time_text) {
  std::vector<std::string> parts;
  boost::split(parts, time_text, [](char character) { return character == ','; });
  pb::StoreIdentity identity;
  for (const std::string& part : parts) {
    const auto time_us = ParseNumber<int64_t>(part);
    if (!time_us) return std::nullopt;
    if (identity.is_restored()) {
      identity.add_replaced_times_us(*time_us);
    } else {
      identity.set_creation_time_us(*time_us);
      identity.set_is_restored(true);
    }
  }
  return identity;
}

std::string SignNotice(std::string_view time_text, const Signer& signer) {
  return fmt::format("{} {}", time_text, signer.SignMessage("restored-store", time_text));
}

std::string_view GetTimeText(std::string_view notice) { return notice.substr(0, notice.find(' ')); }

Error MakeSupersededError(const std::filesystem::path& marker_path) {
  return MakeError(ErrorCode::kConflict,
                   "a `restore` has replaced this controller's store; install the current "
                   "configuration, or to return to that store, stop every node and delete {}",
                   marker_path.native());
}

}  // namespace

Status CheckStoreIsCurrent(const EtcdClient& etcd, const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kMarkerName;
  if (std::error_code ignored; !std::filesystem::exists(path, ignored)) return {};
  WL_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  const Result<pb::StoreIdentity> identity = ReadOrCreateIdentity(etcd);
  if (!identity) return identity.error().WithContext(MakeSupersededError(path).message);
  const std::optional<pb::StoreIdentity> successor = ParseStoreTimes(text);
  if (!successor || identity->creation_time_us() == 0 || SupersedesStore(*successor, *identity))
    return MakeSupersededError(path);
  return RemoveRecursively(path);
}

StoreFence::StoreFence(EtcdClient etcd, std::filesystem::path data_directory, ClusterSecret secret)
    : etcd_(std::move(etcd)),
      data_directory_(std::move(data_directory)),
      secret_(std::move(secret)),
      thread_(StartPeriodicThread([this](const std::stop_token&) {
        return RefreshIdentity() || GetIdentity() ? kPollInterval : kStartPollInterval;
      })) {}

std::optional<pb::StoreIdentity> StoreFence::GetIdentity() const {
  const std::scoped_lock lock(mutex_);
  return identity_;
}

std::string StoreFence::GetCommandSuffix() const {
  const std::scoped_lock lock(mutex_);
  return command_suffix_;
}

Result<std::vector<int64_t>> StoreFence::ReadStoreTimes() const {
  WL_ASSIGN_OR_RETURN(const pb::StoreIdentity identity, ReadIdentity(etcd_));
  return ListStoreTimes(identity);
}

Status StoreFence::MarkRestored(std::span<const int64_t> store_times_us) {
  WL_ASSIGN_OR_RETURN(pb::StoreIdentity identity, ReadOrCreateIdentity(etcd_));
  if (identity.creation_time_us() == 0)
    return MakeError(ErrorCode::kUnavailable, "the store has not accepted {}", kIdentityKey);
  identity.set_is_restored(true);
  for (const int64_t time_us : store_times_us) {
    if (time_us > identity.creation_time_us() &&
        std::ranges::count(identity.replaced_times_us(), time_us) == 0) {
      identity.add_replaced_times_us(time_us);
    }
  }
  WL_RETURN_IF_ERROR(RunBlocking(etcd_.CommitTransaction(
      {.puts = {MakeChecksummedEntry(kIdentityKey, identity.SerializeAsString())}})));
  return RefreshIdentity();
}

std::string StoreFence::FormatNotice() const {
  const std::optional<pb::StoreIdentity> identity = GetIdentity();
  if (!identity || !identity->is_restored()) return {};
  return SignNotice(fmt::to_string(fmt::join(ListStoreTimes(*identity), ",")),
                    secret_.GetSigner(kControllerKeyPath));
}

void StoreFence::HandleNotice(std::string_view notice) const {
  const std::string_view time_text = GetTimeText(notice);
  const std::optional<pb::StoreIdentity> sender = ParseStoreTimes(time_text);
  if (!sender || !SupersedesStore(*sender, GetIdentity().value_or(pb::StoreIdentity())) ||
      !secret_.GetSigner(kControllerKeyPath)
           .HasSigned(notice, std::bind_front(SignNotice, time_text))) {
    return;
  }
  // Held until the exit, so that the controller sends no further command.
  const std::scoped_lock lock(mutex_);
  const std::filesystem::path path = data_directory_ / kMarkerName;
  if (const Status status = WriteFileAtomically(path, time_text); !status)
    spdlog::error("{}", status.error().message);
  spdlog::error("Stopping: {}", MakeSupersededError(path).message);
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);  // An orderly exit would first complete the requests in progress.
}

void StoreFence::HandleUnsolicitedNotice(std::string_view notice) const {
  const std::optional<pb::StoreIdentity> identity = GetIdentity();
  if (!identity || identity->is_restored()) return;
  const std::optional<pb::StoreIdentity> sender = ParseStoreTimes(GetTimeText(notice));
  if (sender && sender->creation_time_us() <= ReadUnixTime().count()) HandleNotice(notice);
}

Status StoreFence::RefreshIdentity() {
  pb::NodeCommand command;
  WL_ASSIGN_OR_RETURN(*command.mutable_store(), ReadOrCreateIdentity(etcd_));
  const std::scoped_lock lock(mutex_);
  // A concurrent read can have returned the later state.
  if (identity_ && HasLaterRestore(*identity_, command.store())) return {};
  identity_ = command.store();
  command_suffix_ = command.SerializeAsString();
  return {};
}

}  // namespace wavelength
