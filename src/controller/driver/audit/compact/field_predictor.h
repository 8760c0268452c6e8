#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

// What the compact format knows of the fields of pb::LogBatch. It only makes the code shorter: any
// other field is coded as a plain number or string. Stored files depend on every number and formula
// here, so a change needs a new format version. They do not depend on the .proto files.
namespace wavelength {

enum class MessageType : uint8_t {
  kNone,
  kBatch,
  kRecord,
  kStream,
  kReservation,
  kRequest,
  kPath,
  kSplice,
  kSpliceHistory,
  kSendSchedule,
  kFetchSchedule,
  kSwitch,
  kRefusal,
  kNode,
  kNodeCapacity,
  kLinkCapacity,
  kSharedLink,
  kPlayback,
  kSilence,
  kTokenRefusal,
};

// A field's message type and number.
using FieldId = uint16_t;
inline constexpr uint32_t kFieldsPerMessage = 64;
// All greater field numbers share this one. The remaining IDs are free for other values.
inline constexpr uint32_t kMaxFieldNumber = 55;

constexpr FieldId MakeFieldId(MessageType type, uint32_t number) {
  return static_cast<uint32_t>(type) * kFieldsPerMessage + number;
}

struct FieldFormat {
  MessageType message_type = MessageType::kNone;
  bool is_signed = false;  // It has the zigzag encoding.
  bool is_schedule_array = false;
  bool is_viewer = false;
  bool has_counter_byte = false;  // Its low byte counts up from 0, and the others are random.
};

const FieldFormat& GetFieldFormat(FieldId field);

// Values that a number is likely to be near. The arithmetic wraps around.
struct Predictions {
  static constexpr size_t kMaxCount = 6;

  template <typename... Values>
  explicit Predictions(Values... arguments) : values{arguments...}, count(sizeof...(Values)) {}

  std::array<uint64_t, kMaxCount> values;
  size_t count;
};

// Predicts each number of a block from the preceding ones.
class FieldPredictor {
 public:
  void BeginMessage(MessageType type);
  Predictions PredictNumber(FieldId field) const;
  void RecordNumber(FieldId field, uint64_t value);

  // The same for the next element of an array of a schedule, which has `element_count` of them.
  void BeginArray(FieldId field) { GetSums(field).clear(); }
  Predictions PredictElement(FieldId field, size_t element_count);
  void RecordElement(FieldId field, uint64_t delta);
  uint64_t GetElementSum(FieldId field) {
    return GetSums(field).empty() ? 0 : GetSums(field).back();
  }

 private:
  // The fields of the present stream record, or 0.
  struct StreamFields {
    uint64_t position = 0;
    uint64_t guard_margin = 0;
    uint64_t frame_index = 0;
    uint64_t splice_time = 0;
    uint64_t clock_origin = 0;
    uint64_t send_floor = 0;
    uint64_t relay_buffer = 0;
    uint64_t startup_delay = 0;
  };

  std::vector<uint64_t>& GetSums(FieldId field);
  Predictions PredictFetchTime(size_t element_count) const;
  Predictions PredictFetchOffset() const;

  uint64_t sequence_ = 0;
  uint64_t ledger_time_ = 0;
  uint64_t unix_time_offset_ = 0;  // From the ledger time.
  uint64_t stream_id_ = 0;
  uint64_t generation_ = 0;
  uint64_t max_generation_ = 0;
  uint64_t max_planned_at_ = 0;
  uint64_t link_rate_ = 0;
  StreamFields stream_;
  // The points of the present stream record.
  std::vector<uint64_t> send_times_;
  std::vector<uint64_t> send_offsets_;
  std::vector<uint64_t> fetch_times_;
  std::vector<uint64_t> fetch_offsets_;
};

}  // namespace wavelength
