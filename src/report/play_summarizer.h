#pragma once

#include <deque>
#include <unordered_map>

#include "protocol/log.pb.h"
#include "protocol/stream_id.h"
#include "report/play_totals.h"

namespace wavelength {

// Sums the plays that begin in a sequence of one shard's batches, and its refusals. Its memory
// grows with the concurrent streams and with the titles, and not with the number of plays.
class PlaySummarizer {
 public:
  // The batches must be in order. Those without a stream, refusal or playback record may be
  // omitted.
  void AddBatch(const pb::LogBatch& batch);
  // Counts the streams that have not ended as playing until `end_unix_time`. Permits no later call.
  PlayReport FinishReport(Duration end_unix_time);

  size_t open_play_count() const { return plays_.size(); }

 private:
  struct RenditionStart {
    Duration ledger_time;
    uint32_t rendition = 0;
  };
  struct Play {
    PlayTotals* region = nullptr;
    PlayTotals* title = nullptr;
    PlayOutcome outcome;
    Duration record_time{};  // The ledger time of its last stream record.
    bool has_ended = false;
    // When that record's schedule plays each rendition. Empty if the stream does not play.
    boost::container::small_vector<RenditionStart, 2> rendition_starts;
  };

  void AddStreamRecord(const pb::StreamRecord& record);
  void AddRefusal(const pb::RefusalRecord& refusal);
  void AddPlayback(const pb::PlaybackRecord& playback);
  // Adds what `play` has played since its last record.
  void AddPlayedTime(Play& play) const;
  void ClosePlay(Play& play) const;

  PlayReport report_;
  std::unordered_map<StreamId, Play> plays_;
  std::deque<std::pair<Duration, StreamId>> end_times_;  // Of the ended ones, in ledger time.
  // Of the last batch.
  Duration ledger_time_{};
  Duration unix_time_{};
};

}  // namespace wavelength
