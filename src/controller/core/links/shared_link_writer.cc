#include "controller/core/links/shared_link_writer.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "controller/core/links/share_division.h"

namespace wavelength {
namespace {

constexpr int kMaxListedNameCount = 3;
constexpr std::string_view kInferredNameSeparator = "->";

std::string FormatNames(const google::protobuf::RepeatedPtrField<std::string>& names) {
  std::string list = fmt::format("{}", fmt::join(names, ","));
  if (names.size() <= kMaxListedNameCount) return list;
  return fmt::format("{}+{}~{:04x}", names[0], names.size() - 1,
                     XXH3_64bits(list.data(), list.size()) & UINT16_MAX);
}

}  // namespace

SharedLinkWriter::SharedLinkWriter(LeaderContext& context, LogWriter& log)
    : context_(context), log_(log), layout_(ComputeLayout()) {
  ApplyLayout();
}

NetworkLayout SharedLinkWriter::ComputeLayout() const {
  std::vector<const pb::NodeHello*> hellos;
  for (NodeIndex index = 0; index < context_.nodes.size(); ++index) {
    const NodeEntry& node = context_.nodes[index];
    if (!context_.state.IsRevoked(node.name())) hellos.push_back(&node.record.hello());
  }
  std::vector<NetworkLayout::Region> regions;
  for (const auto& [shard, announced] : other_regions_) {
    regions.insert(regions.end(), announced.begin(), announced.end());
  }
  return ExtendNetworkLayout(context_.options.layout, context_.options.shard, std::move(hellos),
                             regions);
}

void SharedLinkWriter::SetOtherRegions(uint32_t shard, std::vector<NetworkLayout::Region> regions) {
  if (other_regions_[shard] == regions) return;
  other_regions_[shard] = std::move(regions);
  InvalidateLayout();
}

bool SharedLinkWriter::UpdateLayout() {
  if (std::exchange(is_layout_current_, true)) return false;
  NetworkLayout layout = ComputeLayout();
  if (layout == layout_) return false;
  layout_ = std::move(layout);
  ApplyLayout();
  return true;
}

void SharedLinkWriter::ApplyLayout() {
  const SharedLinkTable& table = context_.state.shared_links();
  for (const NetworkLayout::Link& link : layout_.links) ApplyConfiguredLink(link);
  for (SharedLinkIndex index = 0; index < table.size(); ++index) {
    pb::SharedLinkRecord record = table[index].record;
    if (std::ranges::count(layout_.links, record.name(), &NetworkLayout::Link::name) > 0) continue;
    // A link from another shard's configuration is adopted again if that still has it.
    if (record.kind() != pb::SharedLinkRecord::INFERRED || !layout_.is_measured ||
        record.name().find(kInferredNameSeparator) == std::string::npos) {
      RemoveLink(record.name());
    } else if (record.relays().empty()) {
      UpdateShare(record);
      PutRecord(record);
    }
  }
}

void SharedLinkWriter::ApplyConfiguredLink(const NetworkLayout::Link& link) {
  const SharedLinkTable& table = context_.state.shared_links();
  const std::optional<SharedLinkIndex> index = table.FindLink(link.name);
  pb::SharedLinkRecord record = index ? table[*index].record : pb::SharedLinkRecord();
  const std::string former_record = record.SerializeAsString();
  record.set_name(link.name);
  record.set_kind(link.rate ? pb::SharedLinkRecord::DECLARED : pb::SharedLinkRecord::IMPLICIT);
  SetLinkMembers(layout_, link.paths, record);
  UpdateShare(record);
  // New members bring streams that no share covers.
  if (record.SerializeAsString() != former_record) record.set_awaits_share(IsDivided(record));
  PutRecord(record);
}

bool SharedLinkWriter::IsDivided(const pb::SharedLinkRecord& record) const {
  return layout_.ListShards(record.regions()).size() > 1;
}

void SharedLinkWriter::UpdateShare(pb::SharedLinkRecord& record) const {
  const uint32_t shard = context_.options.shard;
  if (IsDivided(record)) {
    const uint32_t share_ppm = ComputeShare(shard, record);
    if (share_ppm < record.share_ppm()) record.set_awaits_share(true);
    record.set_share_ppm(share_ppm);
  } else {
    record.set_share_ppm(layout_.ListShards(record.regions()).contains(shard) ? kWholeSharePpm : 0);
    record.clear_awaits_share();
  }
}

SharedLinkIndex SharedLinkWriter::PutRecord(const pb::SharedLinkRecord& record) {
  SharedLinkTable& table = context_.state.shared_links();
  for (SharedLinkIndex index = 0; index < table.size(); ++index) {
    if (table[index].name() == record.name() &&
        table[index].record.SerializeAsString() == record.SerializeAsString()) {
      return index;
    }
  }
  const SharedLinkIndex index = table.PutRecord(record, context_.ledger_time());
  unlogged_links_.insert(index);
  // The next link may take the index of a removed one.
  if (table[index].is_removed()) LogRecords();
  return index;
}

SharedLinkIndex SharedLinkWriter::RemoveLink(const std::string& name) {
  pb::SharedLinkRecord record;
  record.set_name(name);
  record.set_kind(pb::SharedLinkRecord::REMOVED);
  return PutRecord(record);
}

void SharedLinkWriter::AwaitDurability(LogWriter::Callback on_durable) {
  LogRecords();
  log_.AppendBarrier(std::move(on_durable));
}

void SharedLinkWriter::LogRecords() {
  for (const SharedLinkIndex index : std::exchange(unlogged_links_, {})) {
    log_.AppendInPlace([&](pb::LogRecord& record) {
      *record.mutable_shared_link() = context_.state.shared_links()[index].record;
    });
  }
}

void SetLinkMembers(const NetworkLayout& layout, const PathSet& paths,
                    pb::SharedLinkRecord& record) {
  record.clear_origins();
  record.clear_regions();
  for (const size_t index : paths.origins) record.add_origins(layout.origins[index].name);
  for (const size_t index : paths.destinations) record.add_regions(layout.regions[index].name);
}

std::string FormatInferredLinkName(const pb::SharedLinkRecord& record) {
  return FormatNames(record.origins()) + std::string(kInferredNameSeparator) +
         FormatNames(record.relays().empty() ? record.regions() : record.relays());
}

}  // namespace wavelength
