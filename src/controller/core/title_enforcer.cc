#include "controller/core/title_enforcer.h"

namespace wavelength {
namespace {

// Larger steps delay the decisions about other titles.
constexpr ptrdiff_t kStreamsPerStep = 2000;
constexpr Duration kPinUpdateInterval = 250ms;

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

  const auto step_begin =
      unchecked_streams_.end() - std::min(kStreamsPerStep, std::ssize(unchecked_streams_));
  const std::vector<StreamId> ids(step_begin, unchecked_streams_.end());
  unchecked_streams_.erase(step_begin, unchecked_streams_.end());
  for (const StreamId id : ids) EndIfTakenDown(id);

  if (!unchecked_streams_.empty() || awaited_change_count_ > 0) return;
  for (LogWriter::Callback& callback : std::exchange(sweep_callbacks_, {})) {
    log_.AppendBarrier(std::move(callback));
  }
}

void TitleEnforcer::EndIfTakenDown(StreamId id) {
  const StreamEntry* entry = context_.state.FindStream(id);
  if (!entry) return;
  if (!context_.state.IsTakenDown(context_.planner.SummarizeStream(id).title->title->id())) return;
  if (!changes_.IsPending(id)) {
    const auto cause = entry->is_cache_fill ? pb::CAUSE_CACHE_EVICTION : pb::CAUSE_TITLE_TAKEDOWN;
    // The stream may be queued, and then its long polls need an answer.
    call_handler_.SubmitQueueDecision(
        context_.planner.EndStream(id, cause, context_.ledger_time()));
  }
  AwaitChange(id);
}

void TitleEnforcer::AwaitChange(StreamId id) {
  ++awaited_change_count_;
  changes_.AwaitChange(id, [this, id](bool) {
    --awaited_change_count_;
    EndIfTakenDown(id);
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
