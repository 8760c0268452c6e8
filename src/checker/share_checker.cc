#include "checker/share_checker.h"

#include <algorithm>
#include <utility>

namespace wavelength {

ShareChecker::ShareChecker(std::string link_name, const History& history, HistoryReport& report)
    : link_name_(std::move(link_name)),
      max_clock_offset_(history.clock_tolerance - kLocalClockTolerance),
      report_(report) {}

void ShareChecker::SetShare(const void* shard, int64_t share_ppm, Duration time) {
  std::deque<TimedShare>& shares = shares_.try_emplace(shard, 1).first->second;
  if (shares.back().share_ppm == share_ppm) return;
  // The sum only rises between two changes, so this is the highest since the last one.
  CheckSum(time);
  shares.push_back({time, share_ppm});
  change_time_ = time;
}

void ShareChecker::CheckSum(Duration time) {
  int64_t sum_ppm = 0;
  for (auto& [shard, shares] : shares_) {
    while (shares.size() > 1 && shares[1].start_time <= time - max_clock_offset_)
      shares.pop_front();
    sum_ppm += std::ranges::min(shares, {}, &TimedShare::share_ppm).share_ppm;
  }
  if (sum_ppm <= 1'000'000) return;
  const std::string end =
      time == Duration::max()
          ? "the end"
          : fmt::format("{:.1f} ms later", 1000 * ToSeconds(time - change_time_));
  report_.violations.Add(ViolationKind::kOverbooking, change_time_,
                         "the shards hold {} millionths of {} until {}", sum_ppm, link_name_, end);
}

}  // namespace wavelength
