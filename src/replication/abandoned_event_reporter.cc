#include "replication/abandoned_event_reporter.h"

#include "replication/message_body.h"

namespace wavelength {

Status WaitForEvents(const TitleStore& store, const ControllerHooks& hooks) {
  WL_RETURN_IF_ERROR(hooks.wait_for_events());
  std::ignore = store.ClearEvents();  // After a failure, the events are logged twice.
  return {};
}

Status AbandonedEventReporter::ReportEvents(Instant now) {
  std::map<std::string, Request> requests;
  const auto add_key = [&](const EtcdEntry& entry) {
    requests[entry.key.substr(0, entry.key.rfind('/') + 1)] = {entry.key, now};
    return Status();
  };
  WL_RETURN_IF_ERROR(RunBlocking(etcd_.VisitEntries(
      {.keys = EtcdKeyRange::FromPrefix(kUnloggedEventPrefix), .omits_values = true}, add_key)));
  for (auto& [prefix, request] : requests) {
    const auto known = requests_by_prefix_.find(prefix);
    if (known != requests_by_prefix_.end() && known->second.last_key == request.last_key)
      request = known->second;
  }
  requests_by_prefix_ = std::move(requests);
  for (const auto& [prefix, request] : requests_by_prefix_) {
    if (now - request.change_time >= kTimeout) WL_RETURN_IF_ERROR(ReportRequestEvents(prefix));
  }
  return {};
}

Status AbandonedEventReporter::ReportRequestEvents(const std::string& prefix) {
  EtcdKeyRange keys = EtcdKeyRange::FromPrefix(prefix);
  std::string visited_end = keys.begin;
  const auto report_entry = [&](const EtcdEntry& entry) -> Status {
    WL_ASSIGN_OR_RETURN(const auto events, ParseMessageBody<pb::CatalogUpdate>(entry.value));
    std::ranges::for_each(events.records(), hooks_.on_publication);
    visited_end = entry.key + '\0';
    return {};
  };
  WL_RETURN_IF_ERROR(RunBlocking(etcd_.VisitEntries({keys}, report_entry)));
  if (visited_end == keys.begin) return {};
  WL_RETURN_IF_ERROR(hooks_.wait_for_events());
  keys.end = visited_end;
  return RunBlocking(etcd_.CommitTransaction({.deletions = {keys}}));
}

}  // namespace wavelength
