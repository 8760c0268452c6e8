#include "origin/core/disk_scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A disk of equal devices. Each serves one load at a time.
class DiskSchedulerTest : public testing::Test, public DiskEffects {
 protected:
  static constexpr Rate kEgress = 1_Gbps;

  void StartLoad(DiskLoadId id) override {
    started_ids_.push_back(id);
    StartProbe(id, sizes_.at(id));
  }
  void StartProbe(DiskLoadId id, Bytes size) override {
    if (blocked_ids_.contains(id)) return;
    if (is_cached_) size = 0_B;
    Instant& idle_time = *std::ranges::min_element(idle_times_);
    idle_time = std::max(idle_time, now_) + size / device_rate_ + (is_cached_ ? 0us : access_time_);
    completions_.emplace(idle_time + cpu_time_, std::pair(id, size));
    read_size_ += size;
  }
  void RefuseLoad(DiskLoadId id) override { refused_ids_.push_back(id); }
  void ReportCapacity(const pb::LinkCapacity& capacity) override {
    capacity_ = capacity;
    min_limit_ = std::min(min_limit_, GetLimit());
  }

  DiskLoadId AddLoad(Bytes size, Duration time_to_deadline) {
    const DiskLoadId id = scheduler_.AddLoad({size, size, now_ + time_to_deadline}).value();
    sizes_[id] = size;
    return id;
  }

  // Also handles, at the present time, the completions that a stop of the process has delayed.
  void RunFor(Duration duration) {
    const Instant end_time = now_ + duration;
    while (true) {
      Instant time = scheduler_.Flush(now_);
      if (!completions_.empty()) time = std::min(time, completions_.begin()->first);
      now_ = std::clamp(time, now_, end_time);
      if (time > end_time) return;
      if (completions_.empty() || completions_.begin()->first > now_) continue;
      const auto [id, size] = completions_.extract(completions_.begin()).mapped();
      scheduler_.FinishLoad(id, {size, cpu_time_}, now_);
    }
  }

  // Serves `rate` in the relays' batches. One read in `miss_interval` needs the disk.
  void ServeFor(Duration duration, Rate rate, int miss_interval = 1) {
    for (const Instant end_time = now_ + duration; now_ < end_time; RunFor(240ms)) {
      for (int index = 0; index < rate * 240ms / 128_KiB; ++index) {
        index % miss_interval == 0 ? void(AddLoad(128_KiB, 2s)) : scheduler_.AddCacheHit(128_KiB);
      }
    }
  }

  Rate GetLimit() const { return AddSlack(Rate(capacity_.limit_bps())); }

  Instant now_{1h};
  std::vector<Instant> idle_times_{Instant()};
  Rate device_rate_ = 200_Mbps;
  Duration access_time_{};
  Duration cpu_time_{};
  bool is_cached_ = false;
  std::set<DiskLoadId> blocked_ids_;
  std::multimap<Instant, std::pair<DiskLoadId, Bytes>> completions_;
  std::map<DiskLoadId, Bytes> sizes_;
  std::vector<DiskLoadId> started_ids_;
  std::vector<DiskLoadId> refused_ids_;
  Bytes read_size_;
  pb::LinkCapacity capacity_;
  Rate min_limit_ = kEgress;
  DiskScheduler scheduler_{kEgress, 1, *this};
};

TEST_F(DiskSchedulerTest, AdmitsNothingUntilItKnowsTheRateOfAnIdleDisk) {
  RunFor(100ms);
  EXPECT_EQ(capacity_.measured_bps(), 0);
  RunFor(900ms);
  EXPECT_NEAR(GetLimit() / 200_Mbps, 1, 0.01);
  EXPECT_EQ(capacity_.measured_bps(), capacity_.limit_bps());
}

TEST_F(DiskSchedulerTest, FindsADropWithinASecondAndItsEndAfterTheHoldDown) {
  for (const Rate load : {Rate(), 100_Mbps}) {
    ServeFor(5s, load);
    device_rate_ = 120_Mbps;
    ServeFor(960ms, load);
    EXPECT_NEAR(GetLimit() / 120_Mbps, 1, 0.01);
    EXPECT_NEAR(AddSlack(Rate(capacity_.nominal_bps())) / 200_Mbps, 1, 0.01);
    device_rate_ = 200_Mbps;
    ServeFor(3s, load);
    EXPECT_NEAR(GetLimit() / 120_Mbps, 1, 0.01);
    ServeFor(5s, load);
    EXPECT_NEAR(GetLimit() / 200_Mbps, 1, 0.01);
  }
}

TEST_F(DiskSchedulerTest, AnArrayHasTheRateOfAllItsDevices) {
  idle_times_.resize(8);
  access_time_ = 8ms;
  ServeFor(30s, 100_Mbps);
  EXPECT_GT(min_limit_, 700_Mbps);
}

TEST_F(DiskSchedulerTest, ProbesAndTestsTakeLittleOfAnIdleDisk) {
  RunFor(60s);
  EXPECT_LT(read_size_ / 60s, 200_Mbps / 7);
}

TEST_F(DiskSchedulerTest, ThePageCacheRaisesTheLimit) {
  ServeFor(60s, 400_Mbps, /*miss_interval=*/4);
  EXPECT_NEAR(GetLimit() / 800_Mbps, 1, 0.12);
}

TEST_F(DiskSchedulerTest, MediaThatIsAllCachedHasNoLimit) {
  RunFor(2s);
  is_cached_ = true;
  RunFor(5s);
  EXPECT_NEAR(GetLimit() / kEgress, 1, 1e-6);
  EXPECT_EQ(capacity_.measured_bps(), capacity_.limit_bps());
}

TEST_F(DiskSchedulerTest, OneStopOfTheDiskIsNoDrop) {
  device_rate_ = 2_Gbps;
  ServeFor(2s, 800_Mbps);
  idle_times_.front() = now_ + 900ms;
  ServeFor(5s, 800_Mbps);
  EXPECT_NEAR(min_limit_ / kEgress, 1, 1e-6);
}

TEST_F(DiskSchedulerTest, AProcessWithoutCpuTimeDoesNotBlameItsDisk) {
  device_rate_ = 2_Gbps;
  for (int iteration = 0; iteration < 100; ++iteration) {
    for (int index = 0; index < 40; ++index) AddLoad(128_KiB, 2s);
    RunFor(2ms);
    now_ += 150ms;
  }
  cpu_time_ = 100ms;
  ServeFor(10s, 800_Mbps);
  EXPECT_NEAR(min_limit_ / kEgress, 1, 1e-6);
}

TEST_F(DiskSchedulerTest, ALongStopOfTheProcessNeedsANewProof) {
  RunFor(2s);
  now_ += 3s;
  device_rate_ = 50_Mbps;
  RunFor(50ms);
  EXPECT_EQ(capacity_.measured_bps(), 0);
  RunFor(1500ms);
  EXPECT_NEAR(AddSlack(Rate(capacity_.measured_bps())) / 50_Mbps, 1, 0.01);
}

TEST_F(DiskSchedulerTest, StartsLoadsByDeadlineAndBackgroundLoadsLast) {
  RunFor(2s);
  const DiskLoadId background = scheduler_.AddLoad({.size = 1_MiB}).value();
  sizes_[background] = 1_MiB;
  const DiskLoadId late = AddLoad(1_MiB, 3s);
  const DiskLoadId cancelled = AddLoad(1_MiB, 2s);
  const DiskLoadId urgent = AddLoad(1_MiB, 1s);
  EXPECT_TRUE(scheduler_.CancelLoad(cancelled));
  RunFor(1s);
  EXPECT_THAT(started_ids_, ElementsAre(urgent, late, background));
}

TEST_F(DiskSchedulerTest, ABacklogIsNotRefused) {
  RunFor(2s);
  for (int index = 0; index < 200; ++index) AddLoad(512_KiB, 10s);
  RunFor(5s);
  EXPECT_EQ(started_ids_.size(), 200);
  EXPECT_THAT(refused_ids_, IsEmpty());
}

TEST_F(DiskSchedulerTest, BlockedLoadsAreRefusedAndThenDelayNoOther) {
  RunFor(2s);
  blocked_ids_ = {AddLoad(2_MiB, 1s), AddLoad(2_MiB, 1s)};
  RunFor(1500ms);
  EXPECT_THAT(refused_ids_, testing::ElementsAreArray(blocked_ids_));
  const DiskLoadId id = AddLoad(128_KiB, 1s);
  RunFor(200ms);
  EXPECT_EQ(started_ids_.back(), id);
  EXPECT_NEAR(min_limit_ / 200_Mbps, 1, 0.01);
}

}  // namespace
}  // namespace wavelength
