#pragma once

#include <set>
#include <span>

#include "controller/core/log/log_writer.h"

namespace wavelength {

// The leader's changes of shared links. Each applies at once, and is logged with the next batch.
class SharedLinkWriter {
 public:
  // Makes the declared and implicit links those of the configuration.
  SharedLinkWriter(LeaderContext& context, LogWriter& log);

  // Does nothing if `record` is the current one.
  SharedLinkIndex PutRecord(const pb::SharedLinkRecord& record);
  // Calls back when the records that have been put are durable.
  void AwaitDurability(LogWriter::Callback on_durable);
  // Logs the newest record of each link that has changed since the last call.
  void LogRecords();

 private:
  void ApplyConfiguredLink(const NetworkLayout::Link& link);

  LeaderContext& context_;
  LogWriter& log_;
  std::set<SharedLinkIndex> unlogged_links_;
};

// Sets the origins and regions of `record`.
void SetLinkMembers(const NetworkLayout& layout, const PathSet& paths,
                    pb::SharedLinkRecord& record);

// A name for the members of `record`, such as "origin-0,origin-1->region-2".
std::string FormatInferredLinkName(const pb::SharedLinkRecord& record);

}  // namespace wavelength
