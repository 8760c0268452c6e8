#include "controller/driver/audit/compact/field_predictor.h"

#include <algorithm>

namespace wavelength {
namespace {

using enum MessageType;

constexpr FieldId kSequence = MakeFieldId(kBatch, 3);
constexpr FieldId kLedgerTime = MakeFieldId(kBatch, 6);
constexpr FieldId kUnixTime = MakeFieldId(kBatch, 7);
constexpr FieldId kStreamId = MakeFieldId(kStream, 1);
constexpr FieldId kGeneration = MakeFieldId(kStream, 3);
constexpr FieldId kMinTokenGeneration = MakeFieldId(kStream, 4);
constexpr FieldId kPlaybackStreamId = MakeFieldId(kPlayback, 1);
constexpr FieldId kSwitchGeneration = MakeFieldId(kSwitch, 2);
constexpr FieldId kPosition = MakeFieldId(kRequest, 5);
constexpr FieldId kGuardMargin = MakeFieldId(kRequest, 7);
constexpr FieldId kFrameIndex = MakeFieldId(kSplice, 4);
constexpr FieldId kSpliceTime = MakeFieldId(kSplice, 5);
constexpr FieldId kClockOrigin = MakeFieldId(kReservation, 5);
constexpr FieldId kSendFloor = MakeFieldId(kReservation, 9);
constexpr FieldId kFetchFloor = MakeFieldId(kReservation, 10);
constexpr FieldId kRelayBuffer = MakeFieldId(kReservation, 11);
constexpr FieldId kBackupBuffer = MakeFieldId(kReservation, 12);
constexpr FieldId kPlannedAt = MakeFieldId(kReservation, 13);
constexpr FieldId kStartupDelay = MakeFieldId(kReservation, 14);
constexpr FieldId kStoppedClock = MakeFieldId(kReservation, 16);
constexpr FieldId kInitialGuard = MakeFieldId(kReservation, 20);
constexpr FieldId kGuardGrowthClock = MakeFieldId(kReservation, 21);
constexpr FieldId kSkippedDelay = MakeFieldId(kReservation, 22);
constexpr FieldId kCohortStart = MakeFieldId(kReservation, 23);
constexpr FieldId kSendTimes = MakeFieldId(kSendSchedule, 1);
constexpr FieldId kSendOffsets = MakeFieldId(kSendSchedule, 2);
constexpr FieldId kFetchTimes = MakeFieldId(kFetchSchedule, 1);
constexpr FieldId kFetchOffsets = MakeFieldId(kFetchSchedule, 2);
constexpr FieldId kMeasuredRate = MakeFieldId(kLinkCapacity, 1);
constexpr FieldId kLimitRate = MakeFieldId(kLinkCapacity, 2);
constexpr FieldId kNominalRate = MakeFieldId(kLinkCapacity, 5);

// The planner's usual values in microseconds, when the format was defined.
constexpr uint64_t kUsualStartupTime = 800'000;
constexpr uint64_t kUsualInitialGuard = 500'000;
constexpr uint64_t kUsualOriginLead = 500'000;
constexpr uint64_t kUsualLeadDelay = 5'000'000;  // A fetch gains that lead at 11/10 of the rate.

constexpr auto kFieldFormats = [] {
  std::array<FieldFormat, MakeFieldId(kTokenRefusal, kFieldsPerMessage)> formats{};
  const auto add_message = [&](MessageType parent, uint32_t number, MessageType type) {
    formats[MakeFieldId(parent, number)].message_type = type;
  };
  add_message(kBatch, 8, kRecord);
  add_message(kRecord, 1, kStream);
  add_message(kRecord, 2, kSwitch);
  add_message(kRecord, 3, kRefusal);
  add_message(kRecord, 4, kNode);
  add_message(kRecord, 6, kPlayback);
  add_message(kRecord, 7, kSilence);
  add_message(kRecord, 10, kSharedLink);
  add_message(kRecord, 14, kTokenRefusal);
  add_message(kStream, 6, kReservation);
  add_message(kStream, 7, kSplice);
  add_message(kStream, 12, kSpliceHistory);
  add_message(kSpliceHistory, 1, kSplice);
  add_message(kReservation, 2, kRequest);
  add_message(kReservation, 3, kPath);
  add_message(kReservation, 4, kSplice);
  add_message(kReservation, 6, kSendSchedule);
  add_message(kReservation, 7, kFetchSchedule);
  add_message(kRefusal, 2, kRequest);
  add_message(kNode, 3, kNodeCapacity);
  for (const uint32_t number : {2, 3, 10}) add_message(kNodeCapacity, number, kLinkCapacity);
  add_message(kSharedLink, 6, kLinkCapacity);
  for (const FieldId field : {kClockOrigin, kStoppedClock, kGuardGrowthClock, kCohortStart}) {
    formats[field].is_signed = true;
  }
  for (const FieldId field : {kSendTimes, kSendOffsets, kFetchTimes, kFetchOffsets}) {
    formats[field].is_schedule_array = true;
  }
  formats[MakeFieldId(kStream, 8)].is_viewer = true;
  formats[MakeFieldId(kPlayback, 2)].is_viewer = true;
  formats[MakeFieldId(kStream, 5)].has_counter_byte = true;
  return formats;
}();

// These two are 0 outside `sums`.
uint64_t GetSum(std::span<const uint64_t> sums, size_t index) {
  return index < sums.size() ? sums[index] : 0;
}

uint64_t GetDelta(std::span<const uint64_t> sums, size_t index) {
  return index < sums.size() ? sums[index] - GetSum(sums, index - 1) : 0;
}

}  // namespace

const FieldFormat& GetFieldFormat(FieldId field) { return kFieldFormats[field]; }

void FieldPredictor::BeginMessage(MessageType type) {
  if (type != kStream) return;
  stream_ = {};
  send_times_.clear();
  send_offsets_.clear();
}

Predictions FieldPredictor::PredictNumber(FieldId field) const {
  const uint64_t start_clock = GetSum(send_times_, 0);
  switch (field) {
    case kSequence:
      return Predictions(sequence_);
    case kLedgerTime:
      return Predictions(ledger_time_);
    case kUnixTime:
      return Predictions(ledger_time_ + unix_time_offset_);
    case kStreamId:
      return Predictions(stream_id_);
    case kGeneration:
    case kSwitchGeneration:
      return Predictions(max_generation_);
    case kMinTokenGeneration:
      return Predictions(generation_);
    case kSpliceTime:
      return Predictions(stream_.frame_index * 1'000'000 / 30, stream_.frame_index * 1'000'000 / 25,
                         stream_.frame_index * 1'000'000 / 24, stream_.frame_index * 1'001'000 / 30,
                         stream_.frame_index * 1'001'000 / 24, stream_.position);
    case kClockOrigin:
      return Predictions(ledger_time_ - stream_.splice_time, max_planned_at_ - stream_.splice_time);
    case kFetchFloor:
      return Predictions(stream_.send_floor);
    case kBackupBuffer:
      return Predictions(stream_.relay_buffer * 3 / 5, stream_.relay_buffer);
    case kPlannedAt:
      return Predictions(stream_.clock_origin + stream_.splice_time - 1000,
                         stream_.clock_origin + start_clock, ledger_time_, max_planned_at_);
    case kInitialGuard:
      return Predictions(stream_.guard_margin + kUsualInitialGuard);
    case kGuardGrowthClock:
      return Predictions(stream_.splice_time, start_clock);
    case kSkippedDelay:
      return Predictions(stream_.splice_time - start_clock - stream_.startup_delay);
    case kLimitRate:
    case kNominalRate:
      return Predictions(link_rate_);
    default:
      return Predictions();
  }
}

void FieldPredictor::RecordNumber(FieldId field, uint64_t value) {
  switch (field) {
    case kSequence:
      sequence_ = value;
      break;
    case kLedgerTime:
      ledger_time_ = value;
      break;
    case kUnixTime:
      unix_time_offset_ = value - ledger_time_;
      break;
    case kStreamId:
    case kPlaybackStreamId:
      stream_id_ = value;
      break;
    case kGeneration:
      generation_ = value;
      max_generation_ = std::max(max_generation_, value);
      break;
    case kPlannedAt:
      max_planned_at_ = std::max(max_planned_at_, value);
      break;
    case kMeasuredRate:
    case kLimitRate:
      link_rate_ = value;
      break;
    case kPosition:
      stream_.position = value;
      break;
    case kGuardMargin:
      stream_.guard_margin = value;
      break;
    case kFrameIndex:
      stream_.frame_index = value;
      break;
    case kSpliceTime:
      stream_.splice_time = value;
      break;
    case kClockOrigin:
      stream_.clock_origin = value;
      break;
    case kSendFloor:
      stream_.send_floor = value;
      break;
    case kRelayBuffer:
      stream_.relay_buffer = value;
      break;
    case kStartupDelay:
      stream_.startup_delay = value;
      break;
    default:
      break;
  }
}

std::vector<uint64_t>& FieldPredictor::GetSums(FieldId field) {
  if (field == kSendTimes) return send_times_;
  if (field == kSendOffsets) return send_offsets_;
  return field == kFetchTimes ? fetch_times_ : fetch_offsets_;
}

Predictions FieldPredictor::PredictElement(FieldId field, size_t element_count) {
  if (field == kFetchTimes) return PredictFetchTime(element_count);
  if (field == kFetchOffsets) return PredictFetchOffset();
  if (field != kSendTimes || !send_times_.empty()) return Predictions();
  return Predictions(stream_.splice_time - stream_.guard_margin - kUsualStartupTime,
                     ledger_time_ - stream_.clock_origin);
}

// A fetch schedule has the segments of the send schedule, at first faster and then earlier.
Predictions FieldPredictor::PredictFetchTime(size_t element_count) const {
  const size_t index = fetch_times_.size();
  if (index == 0) return Predictions(GetSum(send_times_, 0));
  const size_t index_from_end = index + send_times_.size() - element_count;
  const uint64_t time = fetch_times_.back();
  return Predictions(GetDelta(send_times_, index_from_end), GetDelta(send_times_, index) * 10 / 11,
                     GetSum(send_times_, index_from_end) - kUsualOriginLead - time,
                     GetSum(send_times_, index - 1) - kUsualOriginLead - time,
                     fetch_times_.front() + kUsualLeadDelay - time,
                     GetDelta(send_times_, index - 1));
}

Predictions FieldPredictor::PredictFetchOffset() const {
  const size_t index = fetch_offsets_.size();
  if (index == 0) return Predictions(GetSum(send_offsets_, 0));
  const uint64_t offset = fetch_offsets_.back();
  // The next point of the send schedule is one of the few that end at `index`.
  size_t send_index = std::max<size_t>(index, 4) - 3;
  while (send_index < index && GetSum(send_offsets_, send_index) <= offset) ++send_index;
  const uint64_t send_duration = std::max<uint64_t>(GetDelta(send_times_, send_index), 1);
  const uint64_t sent_size =
      GetDelta(send_offsets_, send_index) * GetDelta(fetch_times_, index) / send_duration;
  return Predictions(GetSum(send_offsets_, send_index) - offset, sent_size * 11 / 10, sent_size,
                     GetSum(send_offsets_, send_offsets_.size() - 1) - offset);
}

void FieldPredictor::RecordElement(FieldId field, uint64_t delta) {
  GetSums(field).push_back(GetElementSum(field) + delta);
}

}  // namespace wavelength
