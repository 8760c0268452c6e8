#pragma once

#include <map>
#include <set>
#include <span>

#include "controller/core/log/log_writer.h"

namespace wavelength {

// The leader's changes of shared links. Each applies at once, and is logged with the next batch.
class SharedLinkWriter {
 public:
  // Makes the declared and implicit links those of layout().
  SharedLinkWriter(LeaderContext& context, LogWriter& log);

  // That of the configuration, with the nodes that have registered since it was read.
  const NetworkLayout& layout() const { return layout_; }
  // Call when the hello of a node may have changed.
  void InvalidateLayout() { is_layout_current_ = false; }
  // Takes the regions that another shard has announced.
  void SetOtherRegions(uint32_t shard, std::vector<NetworkLayout::Region> regions);
  // Returns whether the layout has changed. The declared and implicit links follow it.
  bool UpdateLayout();
  // Whether the regions of the link belong to several shards, which then exchange shares of it.
  bool IsDivided(const pb::SharedLinkRecord& record) const;
  // Sets share_ppm from the link's regions and the record's transfers.
  void UpdateShare(pb::SharedLinkRecord& record) const;

  // Does nothing if `record` is the current one.
  SharedLinkIndex PutRecord(const pb::SharedLinkRecord& record);
  SharedLinkIndex RemoveLink(const std::string& name);
  // Calls back when the records that have been put are durable.
  void AwaitDurability(LogWriter::Callback on_durable);
  // Logs the newest record of each link that has changed since the last call.
  void LogRecords();

 private:
  NetworkLayout ComputeLayout() const;
  void ApplyLayout();
  void ApplyConfiguredLink(const NetworkLayout::Link& link);

  LeaderContext& context_;
  LogWriter& log_;
  std::map<uint32_t, std::vector<NetworkLayout::Region>> other_regions_;  // By shard.
  NetworkLayout layout_;
  bool is_layout_current_ = false;  // The hellos of a takeover follow the construction.
  std::set<SharedLinkIndex> unlogged_links_;
};

// Sets the origins and regions of `record`.
void SetLinkMembers(const NetworkLayout& layout, const PathSet& paths,
                    pb::SharedLinkRecord& record);

// A name for the members of `record`, such as "origin-0,origin-1->region-2".
std::string FormatInferredLinkName(const pb::SharedLinkRecord& record);

}  // namespace wavelength
