#include "controller/core/links/shared_link_writer.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <numeric>

namespace wavelength {
namespace {

constexpr int kMaxListedNameCount = 3;

// A link of one shard belongs to it. Shard 0 starts with all of any other link.
uint32_t ComputeShare(const ControllerOptions& options, const PathSet& paths,
                      const pb::SharedLinkRecord& record) {
  std::set<uint32_t> shards;
  for (const size_t region : paths.destinations)
    shards.insert(options.layout.regions[region].shard);
  if (shards.size() == 1) return shards.contains(options.shard) ? kWholeSharePpm : 0;
  return (options.shard == 0 ? kWholeSharePpm : 0) +
         std::reduce(record.received_ppm().begin(), record.received_ppm().end()) -
         std::reduce(record.given_ppm().begin(), record.given_ppm().end());
}

std::string FormatNames(const google::protobuf::RepeatedPtrField<std::string>& names) {
  std::string list = fmt::format("{}", fmt::join(names, ","));
  if (names.size() <= kMaxListedNameCount) return list;
  return fmt::format("{}+{}~{:04x}", names[0], names.size() - 1,
                     XXH3_64bits(list.data(), list.size()) & UINT16_MAX);
}

}  // namespace

SharedLinkWriter::SharedLinkWriter(LeaderContext& context, LogWriter& log)
    : context_(context), log_(log) {
  const std::vector<NetworkLayout::Link>& configured_links = context.options.layout.links;
  const SharedLinkTable& table = context.state.shared_links();
  for (const NetworkLayout::Link& link : configured_links) ApplyConfiguredLink(link);
  for (SharedLinkIndex index = 0; index < table.size(); ++index) {
    const SharedLinkEntry& link = table[index];
    const bool is_kept =
        link.record.kind() == pb::SharedLinkRecord::INFERRED
            ? context.options.layout.is_measured
            : std::ranges::count(configured_links, link.name(), &NetworkLayout::Link::name) > 0;
    if (is_kept) continue;
    pb::SharedLinkRecord removal;
    removal.set_name(link.name());
    removal.set_kind(pb::SharedLinkRecord::REMOVED);
    PutRecord(removal);
  }
}

void SharedLinkWriter::ApplyConfiguredLink(const NetworkLayout::Link& link) {
  const SharedLinkTable& table = context_.state.shared_links();
  const std::optional<SharedLinkIndex> index = table.FindLink(link.name);
  pb::SharedLinkRecord record = index ? table[*index].record : pb::SharedLinkRecord();
  record.set_name(link.name);
  record.set_kind(link.rate ? pb::SharedLinkRecord::DECLARED : pb::SharedLinkRecord::IMPLICIT);
  SetLinkMembers(context_.options.layout, link.paths, record);
  record.set_share_ppm(ComputeShare(context_.options, link.paths, record));
  PutRecord(record);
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
  return FormatNames(record.origins()) + "->" +
         FormatNames(record.relays().empty() ? record.regions() : record.relays());
}

}  // namespace wavelength
