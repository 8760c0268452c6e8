#include "controller/driver/audit/compact/compact_segment.h"

#include <gmock/gmock.h>
#include <xxhash.h>

#include <random>

#include "base/file.h"

namespace wavelength {
namespace {

namespace protobuf = google::protobuf;

uint64_t DrawNumber(std::mt19937_64& random) {
  const uint64_t width = random() % 64;
  const uint64_t number = random() >> width;
  return random() % 4 == 0 ? 0 - number : number;
}

// Sets about half of the fields, whatever they mean.
void FillMessage(std::mt19937_64& random, protobuf::Message& message) {
  using Field = protobuf::FieldDescriptor;
  const protobuf::Reflection& reflection = *message.GetReflection();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const Field* field = message.GetDescriptor()->field(index);
    const bool is_repeated = field->is_repeated();
    for (uint64_t count = random() % (is_repeated ? 6 : 2); count > 0; --count) {
      const uint64_t number = DrawNumber(random);
      if (field->cpp_type() == Field::CPPTYPE_MESSAGE) {
        FillMessage(random, is_repeated ? *reflection.AddMessage(&message, field)
                                        : *reflection.MutableMessage(&message, field));
      } else if (field->cpp_type() == Field::CPPTYPE_INT64 && is_repeated) {
        reflection.AddInt64(&message, field, static_cast<int64_t>(number));
      } else if (field->cpp_type() == Field::CPPTYPE_INT64) {
        reflection.SetInt64(&message, field, static_cast<int64_t>(number));
      } else if (field->cpp_type() == Field::CPPTYPE_UINT64 && !is_repeated) {
        reflection.SetUInt64(&message, field, number);
      } else if (field->cpp_type() == Field::CPPTYPE_UINT32 && !is_repeated) {
        reflection.SetUInt32(&message, field, number);
      } else if (field->cpp_type() == Field::CPPTYPE_STRING && !is_repeated) {
        reflection.SetString(&message, field, std::string(number % 200, 'a') + "é");
      }
    }
  }
  if (random() % 8 == 0) reflection.MutableUnknownFields(&message)->AddFixed32(1000, random());
}

std::vector<std::string> ReadBatches(std::string_view contents) {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  WriteFileAtomically(directory.path() / "file", contents, {.sync = false}).value();
  CompactTableCache cache;
  std::vector<std::string> batches;
  const auto add_batch = [&](const pb::LogBatch& batch) {
    batches.push_back(batch.SerializeAsString());
    return true;
  };
  const CompactSegment segment = CompactSegment::Open(directory.path() / "file").value();
  segment.VisitBatches({}, cache, add_batch).value();
  return batches;
}

TEST(CompactSegmentTest, KeepsEveryByteOfArbitraryBatches) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  for (const size_t batch_count : {1, 2, 1000}) {
    std::vector<std::string> batches;
    while (batches.size() < batch_count) {
      pb::LogBatch batch;
      FillMessage(random, batch);
      FillMessage(random, *batch.add_records()->mutable_stream()->mutable_reservation());
      batch.set_sequence(batches.size() + 5);
      batch.set_unix_time_us(static_cast<int64_t>(random() >> 13));
      batches.push_back(batch.SerializeAsString());
    }
    EXPECT_EQ(ReadBatches(BuildCompactSegment(batches).value()), batches);
  }
}

TEST(CompactSegmentTest, RefusesBatchesThatItWouldChange) {
  const std::string sequence_1 = "\x18\x01";
  EXPECT_TRUE(BuildCompactSegment({sequence_1}));
  const std::string padded_sequence_1("\x18\x81\x00", 3);
  EXPECT_FALSE(BuildCompactSegment({padded_sequence_1}));
  EXPECT_FALSE(BuildCompactSegment({sequence_1, sequence_1}));
}

TEST(CompactSegmentTest, DecodesAFileOfFormatVersion2) {
  static constexpr uint64_t kWords[] = {
#include "tests/controller/driver/audit_version_2.inc"
  };
  const std::string_view contents(reinterpret_cast<const char*>(kWords), 13814);
  std::string data;
  for (const std::string& batch : ReadBatches(contents)) data += batch;
  EXPECT_EQ(data.size(), 22325);
  EXPECT_EQ(XXH3_64bits(data.data(), data.size()), 0xa4335b9e3db8fcbf);
}

}  // namespace
}  // namespace wavelength
