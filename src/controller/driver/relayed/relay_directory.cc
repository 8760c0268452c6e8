#include "controller/driver/relayed/relay_directory.h"

#include "protocol/relayed_call.pb.h"

namespace wavelength {

void RelayDirectory::AddRelay(const std::shared_ptr<const Entry>& entry) {
  const std::lock_guard lock(mutex_);
  relays_by_region_[entry->hello.region()][entry->hello.name()] = entry;
  relays_by_url_[entry->hello.url()] = entry;
}

std::map<std::string, std::string> RelayDirectory::ListUrls(const std::string& region) const {
  std::map<std::string, std::string> urls;
  const std::lock_guard lock(mutex_);
  const auto relays = relays_by_region_.find(region);
  if (relays == relays_by_region_.end()) return urls;
  for (const auto& [name, listing] : relays->second) {
    if (const auto entry = listing.lock()) urls.emplace(name, entry->hello.url());
  }
  return urls;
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
