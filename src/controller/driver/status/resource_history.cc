#include "controller/driver/status/resource_history.h"

#include <algorithm>

namespace wavelength {
namespace {

constexpr std::chrono::seconds kPageDuration = 1min;

auto FindFirstAfter(auto& samples, std::chrono::seconds time) {
  return std::ranges::upper_bound(samples, time.count(), {}, &pb::ResourceSample::unix_time_s);
}

}  // namespace

void ResourceHistory::AddPage(const pb::HistoryPage& page) {
  if (page.series().empty()) return;
  const std::lock_guard lock(mutex_);
  end_time_ = std::max(end_time_, std::chrono::seconds(page.end_time_s()));
  for (const pb::HistoryPage::Series& series : page.series()) {
    std::deque<pb::ResourceSample>& samples = samples_by_resource_[series.resource()];
    for (const pb::ResourceSample& sample : series.samples()) {
      const auto next = FindFirstAfter(samples, std::chrono::seconds(sample.unix_time_s()));
      if (next == samples.begin() || std::prev(next)->unix_time_s() != sample.unix_time_s()) {
        samples.insert(next, sample);
      }
    }
  }
  for (auto& [resource, samples] : samples_by_resource_) {
    samples.erase(samples.begin(), FindFirstAfter(samples, end_time_ - kHistoryDuration));
  }
  std::erase_if(samples_by_resource_, [](const auto& entry) { return entry.second.empty(); });
}

pb::HistoryPage ResourceHistory::ReadPage(std::chrono::seconds after) const {
  const std::lock_guard lock(mutex_);
  after = std::clamp(after, end_time_ - kHistoryDuration, end_time_);
  const std::chrono::seconds end_time = std::min(after + kPageDuration, end_time_);
  pb::HistoryPage page;
  page.set_end_time_s(end_time.count());
  page.set_has_more(end_time < end_time_);
  for (const auto& [resource, samples] : samples_by_resource_) {
    const auto first = FindFirstAfter(samples, after);
    const auto last = FindFirstAfter(samples, end_time);
    if (first == last) continue;
    pb::HistoryPage::Series& series = *page.add_series();
    series.set_resource(resource);
    series.mutable_samples()->Add(first, last);
  }
  return page;
}

std::deque<pb::ResourceSample> ResourceHistory::GetSamples(const std::string& resource) const {
  const std::lock_guard lock(mutex_);
  const auto entry = samples_by_resource_.find(resource);
  return entry == samples_by_resource_.end() ? std::deque<pb::ResourceSample>() : entry->second;
}

std::optional<pb::ResourceSample> ResourceHistory::FindLastSample(
    const std::string& resource) const {
  const std::lock_guard lock(mutex_);
  const auto entry = samples_by_resource_.find(resource);
  if (entry == samples_by_resource_.end()) return std::nullopt;
  return entry->second.back();
}

}  // namespace wavelength
