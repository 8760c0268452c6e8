#include "report/play_summarizer.h"

#include <algorithm>
#include <array>

#include "protocol/api_codec.h"

namespace wavelength {
namespace {

// A leader can sum a viewer's playback reports for a minute, so they can follow the stream's end.
constexpr Duration kMaxReportDelay = 70s;
// Bounds the memory for the regions that only refusals name.
constexpr size_t kMaxRegionCount = 1000;

// A refusal for another reason can precede the check of its region, which is then a viewer's text.
bool ConfirmsRegion(std::string_view reason) {
  using enum ProblemReason;
  return std::ranges::count(
             std::array{kRegionClosed, kNoCapacity, kNoBackup, kNoCpuTime, kQueueFull,
                        kQueueTimeout, kNodeUnavailable, kBufferTooSmall},
             reason, GetReasonName) > 0;
}

}  // namespace

void PlaySummarizer::AddBatch(const pb::LogBatch& batch) {
  ledger_time_ = Duration(batch.ledger_time_us());
  unix_time_ = Duration(batch.unix_time_us());
  for (const pb::LogRecord& record : batch.records()) {
    if (record.is_snapshot()) continue;
    if (record.has_stream()) AddStreamRecord(record.stream());
    if (record.has_refusal()) AddRefusal(record.refusal());
    if (record.has_playback()) AddPlayback(record.playback());
  }
  for (; !end_times_.empty() && end_times_.front().first + kMaxReportDelay < ledger_time_;
       end_times_.pop_front()) {
    const auto [end_time, id] = end_times_.front();
    const auto entry = plays_.find(id);
    if (entry == plays_.end() || !entry->second.has_ended || entry->second.record_time != end_time)
      continue;
    ClosePlay(entry->second);
    plays_.erase(entry);
  }
}

void PlaySummarizer::AddStreamRecord(const pb::StreamRecord& record) {
  const pb::Reservation& reservation = record.reservation();
  const pb::StreamState state = reservation.state();
  auto entry = plays_.find(record.stream_id());
  if (record.cause() == pb::CAUSE_PLAY && reservation.fill_rate_bps() == 0 &&
      (entry == plays_.end() || entry->second.has_ended)) {
    // A later play with the same Idempotency-Key has the same stream ID.
    if (entry != plays_.end()) ClosePlay(entry->second);
    const pb::StreamRequest& request = reservation.request();
    report_.confirmed_regions.insert(request.region());
    entry = plays_
                .insert_or_assign(record.stream_id(), Play{&report_.regions[request.region()],
                                                           &report_.titles[request.title_id()]})
                .first;
  }
  if (entry == plays_.end()) return;
  Play& play = entry->second;
  AddPlayedTime(play);
  // A rollback restores the former state, and no viewer has received the admission.
  if (record.cause() == pb::CAUSE_ROLLBACK &&
      (state == pb::STREAM_ENDED || state == pb::STREAM_QUEUED)) {
    play.outcome = {};
  }
  play.outcome.was_admitted |= state != pb::STREAM_ENDED && state != pb::STREAM_QUEUED;
  play.outcome.was_queued |= state == pb::STREAM_QUEUED;
  play.record_time = ledger_time_;
  play.has_ended = state == pb::STREAM_ENDED;
  if (play.has_ended) end_times_.emplace_back(ledger_time_, record.stream_id());
  play.rendition_starts.clear();
  if (state != pb::STREAM_ADMITTED) return;
  for (const pb::Splice& splice : reservation.splices()) {
    play.rendition_starts.push_back(
        {Duration(reservation.clock_origin_us() + splice.time_us()), splice.rendition()});
  }
}

void PlaySummarizer::AddRefusal(const pb::RefusalRecord& refusal) {
  const std::string& region = refusal.request().region();
  const bool is_confirmed = ConfirmsRegion(refusal.reason());
  if (is_confirmed) report_.confirmed_regions.insert(region);
  const bool has_region = refusal.reason() != GetReasonName(ProblemReason::kUnknownRegion) &&
                          (is_confirmed || report_.regions.size() < kMaxRegionCount ||
                           report_.regions.contains(region));
  const int64_t count = int64_t{refusal.repeat_count()} + 1;
  report_.regions[has_region ? region : ""].AddRefusals(refusal.reason(), count);
  report_.titles[refusal.request().title_id()].AddRefusals(refusal.reason(), count);
}

void PlaySummarizer::AddPlayback(const pb::PlaybackRecord& playback) {
  const auto entry = plays_.find(playback.stream_id());
  if (entry == plays_.end()) return;
  PlayOutcome& outcome = entry->second.outcome;
  if (outcome.startup <= 0s) outcome.startup = Duration(playback.startup_us());
  outcome.stall_count += playback.stall_count();
  outcome.stall_seconds += ToSeconds(Duration(playback.stall_us()));
}

void PlaySummarizer::AddPlayedTime(Play& play) const {
  const auto& starts = play.rendition_starts;
  auto& played_times = play.outcome.played_times;
  for (size_t index = 0; index < starts.size(); ++index) {
    const auto [start_time, rendition] = starts[index];
    const Duration end_time = index + 1 < starts.size()
                                  ? std::min(starts[index + 1].ledger_time, ledger_time_)
                                  : ledger_time_;
    const Duration duration = end_time - std::max(start_time, play.record_time);
    if (duration <= 0s) continue;
    if (rendition >= played_times.size()) played_times.resize(rendition + 1);
    played_times[rendition] += duration;
  }
}

void PlaySummarizer::ClosePlay(Play& play) const {
  AddPlayedTime(play);
  play.region->AddPlay(play.outcome);
  play.title->AddPlay(play.outcome);
}

PlayReport PlaySummarizer::FinishReport(Duration end_unix_time) {
  ledger_time_ += std::max(end_unix_time - unix_time_, 0us);
  for (auto& [id, play] : plays_) ClosePlay(play);
  plays_.clear();
  return std::move(report_);
}

}  // namespace wavelength
