#include "controller/core/title_enforcer.h"

#include "controller/core/calls/rights_policy.h"

namespace wavelength {
namespace {

// Larger steps delay the decisions about other titles.
constexpr ptrdiff_t kStreamsPerStep = 2000;
constexpr Duration kPinUpdateInterval = 250ms;
// A sweep visits every stream, and the ingest of an archive changes rights many times a second.
constexpr Duration kWindowCheckInterval = 1s;

}  // namespace

TitleEnforcer::TitleEnforcer(LeaderContext& context, LogWriter& log, ChangePipeline& changes,
                             CallHandler& call_handler)
    : context_(context), log_(log), changes_(changes), call_handler_(call_handler) {
  if (!context.state.ListSettingTargets(pb::OperatorRecord::TAKE_DOWN_TITLE).empty()) StartSweep();
}

void TitleEnforcer::StartSweep(LogWriter::Callback on_durable) {
  if (on_durable) sweep_callbacks_.push_back(std::move(on_durable));
  next_pin_update_time_ = context_.now;
  unchecked_streams_.clear();
  for (const auto& [id, entry] : context_.state.streams()) unchecked_streams_.push_back(id);
}

void TitleEnforcer::RunTimers() {
  context_.state.takedowns().EraseExpired(context_.ledger_time());
  if (context_.now >= next_pin_update_time_) UpdatePins();
  if (context_.now >= next_window_check_time_ && unchecked_streams_.empty()) CheckWindows();

  const auto step_begin =
      unchecked_streams_.end() - std::min(kStreamsPerStep, std::ssize(unchecked_streams_));
  const std::vector<StreamId> ids(step_begin, unchecked_streams_.end());
  unchecked_streams_.erase(step_begin, unchecked_streams_.end());
  for (const StreamId id : ids) EndIfForbidden(id);

  if (!unchecked_streams_.empty() || awaited_change_count_ > 0) return;
  for (LogWriter::Callback& callback : std::exchange(sweep_callbacks_, {})) {
    log_.AppendBarrier(std::move(callback));
  }
}

void TitleEnforcer::CheckWindows() {
  next_window_check_time_ = context_.now + kWindowCheckInterval;
  const TitleRegistry& titles = context_.state.titles();
  const Duration unix_time = context_.unix_time();
  const uint64_t change_count = titles.GetRightsChangeCount();
  if (change_count != rights_change_count_ || titles.HasWindowEnd(checked_unix_time_, unix_time)) {
    finish_deadlines_.clear();
    StartSweep();
  }
  rights_change_count_ = change_count;
  checked_unix_time_ = unix_time;
  while (!finish_deadlines_.empty() && finish_deadlines_.begin()->first <= unix_time) {
    unchecked_streams_.push_back(
        finish_deadlines_.extract(finish_deadlines_.begin()).value().second);
  }
}

StreamChange TitleEnforcer::ReviseQueueDecision(const StreamChange& change) {
  if (change.cause != pb::CAUSE_DEQUEUE) return change;
  Planner& planner = context_.planner;
  const Title& title = *planner.SummarizeStream(change.stream_id).title->title;
  const auto cause = FindWindowEndCause(context_.state.titles().FindRights(title.id()).get(), title,
                                        /*is_queued=*/true, context_.unix_time());
  if (!cause) return change;
  planner.AbortChange(change.stream_id, context_.ledger_time());
  return planner.EndStream(change.stream_id, *cause, context_.ledger_time());
}

std::optional<pb::ChangeCause> TitleEnforcer::FindEndCause(const StreamEntry& entry) {
  const StreamSummary summary = context_.planner.SummarizeStream(entry.id);
  const Title& title = *summary.title->title;
  if (context_.state.IsTakenDown(title.id())) {
    return entry.is_cache_fill ? pb::CAUSE_CACHE_EVICTION : pb::CAUSE_TITLE_TAKEDOWN;
  }
  if (summary.is_cache_fill) return std::nullopt;  // A title can be pinned under embargo.
  const auto rights = context_.state.titles().FindRights(title.id());
  const Duration unix_time = context_.unix_time();
  const auto cause =
      FindWindowEndCause(rights.get(), title, summary.state == pb::STREAM_QUEUED, unix_time);
  if (!cause && rights && rights->HasExpired(unix_time)) {
    finish_deadlines_.emplace(ComputeFinishDeadline(rights->available_until.value(), title),
                              entry.id);
  }
  return cause;
}

void TitleEnforcer::EndIfForbidden(StreamId id) {
  const StreamEntry* entry = context_.state.FindStream(id);
  if (!entry) return;
  const std::optional<pb::ChangeCause> cause = FindEndCause(*entry);
  if (!cause) return;
  if (!changes_.IsPending(id)) {
    // The stream may be queued, and then its long polls need an answer.
    call_handler_.SubmitQueueDecision(
        context_.planner.EndStream(id, *cause, context_.ledger_time()));
  }
  AwaitChange(id);
}

void TitleEnforcer::AwaitChange(StreamId id) {
  ++awaited_change_count_;
  changes_.AwaitChange(id, [this, id](bool) {
    --awaited_change_count_;
    EndIfForbidden(id);
  });
}

void TitleEnforcer::UpdatePins() {
  next_pin_update_time_ = context_.now + kPinUpdateInterval;
  ShardState& state = context_.state;
  for (const std::string& id : state.ListSettingTargets(pb::OperatorRecord::PIN_TITLE)) {
    // A title that this controller has never loaded may still be published.
    const bool is_removed = state.titles().HasTitle(id) && !state.titles().HasCurrentVersion(id);
    pb::LogRecord record;
    pb::OperatorRecord& pin = *record.mutable_operator_command();
    pin.set_kind(pb::OperatorRecord::PIN_TITLE);
    pin.set_target(id);
    pin.set_is_enabled(!is_removed && !state.IsTakenDown(id));
    state.ApplyOperatorCommand(pin, context_.ledger_time());
    if (!pin.is_enabled()) log_.Append(std::move(record));
  }
}

}  // namespace wavelength
