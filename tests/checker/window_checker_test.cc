#include "catalog/generated_catalog.h"
#include "tests/checker/history_fixture.h"

namespace wavelength {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class WindowCheckerTest : public HistoryFixture {
 protected:
  static constexpr StreamId kWindowId = 100;

  WindowCheckerTest() {
    history.titles = GenerateTitles({.min_duration = 60s,
                                     .max_duration = 60s,
                                     .min_mean_rate = 100_kbps,
                                     .max_mean_rate = 100_kbps})
                         .value();
  }

  pb::StreamRecord& LogInCohort(Duration time, StreamId id, Rate rate) {
    pb::StreamRecord& record = LogStream(time, id, rate, kRelay1, kOrigin1);
    pb::Reservation& reservation = *record.mutable_reservation();
    reservation.mutable_request()->set_title_version(history.titles[0]->version());
    reservation.set_cohort_span_us(Duration(64s).count());
    reservation.set_clock_origin_us(Duration(time).count());
    reservation.set_planned_at_us(Duration(time).count());
    return record;
  }

  // A window that starts at 2 s. The buffer holds 16 s of a reader's bytes.
  pb::StreamRecord& LogWindow(Rate rate, Duration time = 2s) {
    pb::StreamRecord& record = LogInCohort(time, kWindowId, rate);
    record.mutable_reservation()->set_fill_rate_bps(rate.count());
    record.mutable_reservation()->set_relay_buffer_bytes(2'000'000);
    return record;
  }

  // Reads at 1 Mb/s for 40 s.
  void LogReader(Duration time, StreamId id) {
    pb::Reservation& reservation = *LogInCohort(time, id, {}).mutable_reservation();
    reservation.set_cache_fill_id(kWindowId);
    for (const Duration delta : {0s, 40s}) {
      reservation.mutable_send_schedule()->add_prefix_time_deltas_us(delta.count());
      reservation.mutable_send_schedule()->add_prefix_offset_deltas((1_Mbps * delta).count());
    }
  }

  std::vector<std::string> DescribeViolations() const {
    return CheckHistory(history).violations.ListDescriptions();
  }
};

TEST_F(WindowCheckerTest, CatchesReadersThatAreFurtherApartThanTheBuffer) {
  LogWindow(1500_kbps);
  LogReader(3s, 2);
  LogReader(18s, 3);
  EXPECT_THAT(DescribeViolations(), IsEmpty());
  LogReader(21s, 4);
  EXPECT_THAT(DescribeViolations(), ElementsAre(HasSubstr("readers of window")));
}

TEST_F(WindowCheckerTest, CatchesAReaderThatOvertakesTheReservedRate) {
  LogWindow(900_kbps);
  LogReader(3s, 2);
  EXPECT_THAT(DescribeViolations(), ElementsAre(HasSubstr("readers of window")));
}

TEST_F(WindowCheckerTest, CountsWhatAWindowFetchedInAnOutageThatTheLedgerTimeOmits) {
  LogWindow(900_kbps);
  LogReader(3s, 2);
  // The reader ends 0.3 MB ahead of the reserved rate, which fetches that in 2.7 s.
  Duration& log_time = history.shard_logs.back().back().time;
  log_time += 2s;
  EXPECT_THAT(DescribeViolations(), ElementsAre(HasSubstr("readers of window")));
  log_time += 2s;
  EXPECT_THAT(DescribeViolations(), IsEmpty());
}

TEST_F(WindowCheckerTest, CatchesASlowedWindowUnlessADropSlowedIt) {
  LogWindow(1500_kbps);
  LogReader(3s, 2);
  pb::StreamRecord& slowed = LogWindow(100_kbps, 10s);
  EXPECT_THAT(DescribeViolations(), ElementsAre(HasSubstr("readers of window")));
  slowed.set_cause(pb::CAUSE_CAPACITY_DROP);
  EXPECT_THAT(DescribeViolations(), IsEmpty());
}

TEST_F(WindowCheckerTest, CatchesAWindowThatShrinksBelowItsReaders) {
  pb::Reservation& window = *LogWindow(1500_kbps).mutable_reservation();
  LogReader(3s, 2);
  LogReader(13s, 3);
  window.set_window_size_fractions("\xff\xc0");
  EXPECT_THAT(DescribeViolations(), IsEmpty());
  window.set_window_size_fractions("\xff\x80");
  EXPECT_THAT(DescribeViolations(), ::testing::Contains(HasSubstr("readers of window")));
}

TEST_F(WindowCheckerTest, SumsTheSizesOfWindowsAtEachTime) {
  const auto log_window = [&](StreamId id) {
    pb::Reservation* window = LogInCohort(2s, id, 100_kbps).mutable_reservation();
    window->set_fill_rate_bps(100'000);
    window->set_relay_buffer_bytes((6_MiB).count());
    window->set_window_size_fractions("\x10\xff\x10\x10");
    return window;
  };
  log_window(kWindowId);
  pb::Reservation* window = log_window(kWindowId + 1);
  EXPECT_THAT(DescribeViolations(), ::testing::Contains(HasSubstr("relay-1/buffer")));
  window->set_cohort_start_us(Duration(16s).count());
  EXPECT_THAT(DescribeViolations(), IsEmpty());
}

}  // namespace
}  // namespace wavelength
