#include "controller/driver/relayed/relay_directory.h"

#include "protocol/relayed_call.pb.h"

namespace wavelength {

void RelayDirectory::AddRelay(const std::shared_ptr<const Entry>& entry) {
  const std::lock_guard lock(mutex_);
  relays_by_region_[entry->hello.region()][entry->hello.name()] = entry;
  relays_by_url_[entry->hello.url()] = entry;
}

std::vector<std::shared_ptr<const RelayDirectory::Entry>> RelayDirectory::ListRelays(
    const std::string& region) const {
  std::vector<std::shared_ptr<const Entry>> entries;
  const std::lock_guard lock(mutex_);
  const auto relays = relays_by_region_.find(region);
  if (relays == relays_by_region_.end()) return entries;
  for (const auto& [name, listing] : relays->second) {
    if (auto entry = listing.lock()) entries.push_back(std::move(entry));
  }
  return entries;
}

void RelayDirectory::AnnounceViewer(const std::string& relay_url,
                                    const std::string& viewer_ip) const {
  std::shared_ptr<const Entry> entry;
  {
    const std::lock_guard lock(mutex_);
    const auto relay = relays_by_url_.find(relay_url);
    if (relay != relays_by_url_.end()) entry = relay->second.lock();
  }
  if (!entry || viewer_ip.empty()) return;
  pb::RelayedResponse announcement;
  announcement.set_viewer_ip(viewer_ip);
  entry->connection->Send(announcement.SerializeAsString());
}

}  // namespace wavelength
