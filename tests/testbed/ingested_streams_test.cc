#include "testbed/bench/ingested_streams.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(IngestedStreamsTest, ErasesOnlyTheStreamsOfPublishedVersions) {
  auto publications = std::make_shared<pb::LogBatch>();
  publications->add_records()->mutable_publication()->set_version(7);
  auto plays = std::make_shared<pb::LogBatch>();
  for (const auto& [id, version] : {std::pair(1, 7), {2, 8}, {1, 0}}) {
    pb::StreamRecord& record = *plays->add_records()->mutable_stream();
    record.set_stream_id(id);
    record.mutable_reservation()->mutable_request()->set_title_version(version);
  }
  History history;
  history.shard_logs = {{TimedBatch{.batch = plays}}, {TimedBatch{.batch = publications}}};

  EXPECT_EQ(EraseIngestedStreams(history), 1);
  const pb::LogBatch& remaining = *history.shard_logs[0][0].batch;
  ASSERT_EQ(remaining.records_size(), 1);
  EXPECT_EQ(remaining.records(0).stream().stream_id(), 2);
}

TEST(IngestedStreamsTest, ErasesOtherViewersStreamsOfUnknownVersionsAfterAVersion1Batch) {
  auto old_batch = std::make_shared<pb::LogBatch>();
  old_batch->set_format_version(1);
  auto plays = std::make_shared<pb::LogBatch>();
  for (const auto& [id, version] : {std::pair(1, 7), {2, 8}}) {
    pb::StreamRecord& record = *plays->add_records()->mutable_stream();
    record.set_stream_id(id);
    record.mutable_reservation()->mutable_request()->set_title_version(version);
  }
  History history;
  history.viewer_events = {{.stream_id = 2}};
  history.shard_logs = {{TimedBatch{.batch = old_batch}, TimedBatch{.batch = plays}}};

  EXPECT_EQ(EraseIngestedStreams(history), 1);
  const pb::LogBatch& remaining = *history.shard_logs[0][1].batch;
  ASSERT_EQ(remaining.records_size(), 1);
  EXPECT_EQ(remaining.records(0).stream().stream_id(), 2);
}

}  // namespace
}  // namespace wavelength
