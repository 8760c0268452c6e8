#include "checker/sampled_ledger.h"

#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr int kMaxDenseSampleCount = 2000;
constexpr double kSampleIntervalGrowth = 1.04;

// A rate is reserved for at least kStartTolerance, so samples at that interval see every rate.
std::vector<Duration> ChooseSampleTimes(const std::vector<TimedBatch>& log,
                                        const TitlesByVersion& titles) {
  if (log.empty()) return {};
  Duration max_title_duration{};
  for (const auto& [version, title] : titles)
    max_title_duration = std::max(max_title_duration, title->duration());
  const Duration start(log.front().batch->ledger_time_us());
  const Duration end(log.back().batch->ledger_time_us());
  Duration interval = std::max(kStartTolerance, (end - start) / kMaxDenseSampleCount);
  std::vector<Duration> times = {start};
  while (times.back() <= end + max_title_duration) {
    if (times.back() > end) interval = FromSeconds(ToSeconds(interval) * kSampleIntervalGrowth);
    times.push_back(times.back() + interval);
  }
  return times;
}

int64_t ComputeShare(const SampledLedger::Resource& resource, int64_t capacity) {
  return MultiplyDivideCeil(capacity, resource.share_ppm, 1'000'000);
}

}  // namespace

SampledLedger::SampledLedger(const std::vector<TimedBatch>& log, const TitlesByVersion& titles,
                             ViolationLog& violations)
    : titles_(titles), violations_(violations), sample_times_(ChooseSampleTimes(log, titles)) {}

std::set<const SampledLedger::Resource*> SampledLedger::ApplyBatch(const TimedBatch& entry) {
  batch_time_ = entry.time;
  while (first_future_index_ + 1 < sample_times_.size() &&
         sample_times_[first_future_index_] < Duration(entry.batch->ledger_time_us())) {
    ++first_future_index_;
  }
  for (const pb::LogRecord& record : entry.batch->records()) {
    if (record.is_snapshot()) continue;
    if (record.has_node()) ApplyNodeRecord(record.node());
    if (record.has_stream()) ApplyStreamRecord(record.stream());
  }
  return std::exchange(changed_resources_, {});
}

void SampledLedger::ApplyNodeRecord(const pb::NodeRecord& record) {
  Node& node = nodes_[record.index()];
  node.name = record.hello().name();
  const auto set_capacity = [&](Resource& resource, std::string_view kind, int64_t measured,
                                int64_t limit) {
    resource.name = fmt::format("{}/{}", node.name, kind);
    resource.measured = measured;
    resource.limit = limit;
    resource.share_ppm = record.share_ppm();
    changed_resources_.insert(&resource);
  };
  const pb::NodeCapacity& capacity = record.capacity();
  set_capacity(node.egress, "egress", capacity.egress().measured_bps(),
               capacity.egress().limit_bps());
  if (record.hello().role() != pb::ROLE_RELAY) return;
  set_capacity(node.ingress, "ingress", capacity.ingress().measured_bps(),
               capacity.ingress().limit_bps());
  set_capacity(node.buffer, "buffer", record.hello().buffer_bytes(), record.hello().buffer_bytes());
}

void SampledLedger::ApplyStreamRecord(const pb::StreamRecord& record) {
  const auto previous = reservations_.extract(record.stream_id());
  if (previous) AddReservation(*previous.mapped(), -1);
  if (!record.reservation().has_path()) return;
  reservations_[record.stream_id()] = &record.reservation();
  const std::vector<Claim> claims = AddReservation(record.reservation(), 1);
  if (claims.empty()) {
    violations_.Add(ViolationKind::kUnrecordedChange, batch_time_,
                    "the schedule of stream {:016x} is not in the catalog", record.stream_id());
  }
  if (previous) return;
  // A suspended or parked stream that returns may use the spare, but must fit the limit.
  const bool may_use_spare = record.cause() == pb::CAUSE_RESUME || record.cause() == pb::CAUSE_SEEK;
  for (const Claim& claim : claims) {
    const Resource& resource = *claim.resource;
    const bool fits_limit = resource.load.peak <= ComputeShare(resource, resource.limit);
    if (may_use_spare && (claim.failed_node || fits_limit)) continue;
    const std::optional<std::string> excess = FindExcess(claim);
    if (!excess) continue;
    violations_.Add(ViolationKind::kOverbooking, batch_time_, "with stream {:016x}, {}",
                    record.stream_id(), *excess);
    return;
  }
}

std::vector<SampledLedger::Claim> SampledLedger::AddReservation(const pb::Reservation& reservation,
                                                                int sign) {
  const auto title = titles_.find(reservation.request().title_version());
  const auto rates = SampleReservedRates(
      reservation, title == titles_.end() ? nullptr : title->second, sample_times_);
  if (!rates) return {};
  std::vector<Claim> claims;
  const auto add_claim = [&](Resource& resource, std::optional<uint32_t> failed_node,
                             std::span<const int64_t> samples) {
    AddLoad(claims.emplace_back(Claim{&resource, failed_node}), samples, sign);
  };

  const pb::Path& path = reservation.path();
  const bool reads_origin = reservation.cache_fill_id() == 0;
  Node& relay = nodes_[path.relay()];
  Resource& origin_egress = nodes_[path.origin()].egress;
  if (reservation.fill_rate_bps() == 0) add_claim(relay.egress, {}, rates->send);
  add_claim(relay.buffer, {}, std::array{reservation.relay_buffer_bytes()});
  if (reads_origin) {
    add_claim(relay.ingress, {}, rates->fetch);
    add_claim(origin_egress, {}, rates->fetch);
    if (path.has_backup_origin())
      add_claim(nodes_[path.backup_origin()].egress, path.origin(), rates->fetch);
  }
  if (!path.has_backup_relay()) return claims;

  Node& backup = nodes_[path.backup_relay()];
  add_claim(backup.egress, path.relay(), rates->send);
  add_claim(backup.buffer, path.relay(), std::array{reservation.backup_buffer_bytes()});
  if (reads_origin) {
    add_claim(backup.ingress, path.relay(), rates->send);
    add_claim(origin_egress, path.relay(), rates->send);
    AddLoad(claims.back(), rates->fetch, -sign);
  }
  return claims;
}

void SampledLedger::AddLoad(const Claim& claim, std::span<const int64_t> samples, int sign) {
  LoadSeries& series =
      claim.failed_node ? claim.resource->failure_loads[*claim.failed_node] : claim.resource->load;
  series.samples.resize(samples.size());
  int64_t peak = 0;
  for (size_t index = std::min(first_future_index_, samples.size() - 1); index < samples.size();
       ++index) {
    peak = std::max(peak, series.samples[index] += sign * samples[index]);
  }
  series.peak = peak;
  if (!claim.failed_node) changed_resources_.insert(claim.resource);
}

std::optional<std::string> SampledLedger::FindExcess(const Claim& claim) {
  const Resource& resource = *claim.resource;
  const int64_t measured = ComputeShare(resource, resource.measured);
  const int64_t limit = ComputeShare(resource, resource.limit);
  if (!claim.failed_node && resource.load.peak > measured) {
    return fmt::format("{} has {} reserved of {} measured", resource.name, resource.load.peak,
                       measured);
  }
  const auto& failures = resource.failure_loads;
  const auto [first, last] = claim.failed_node ? failures.equal_range(*claim.failed_node)
                                               : std::pair(failures.begin(), failures.end());
  for (const auto& [failed_node, extra_load] : std::ranges::subrange(first, last)) {
    if (resource.load.peak + extra_load.peak <= limit) continue;
    const int64_t peak = ComputeFuturePeak(resource.load, extra_load);
    if (peak <= limit) continue;
    return fmt::format("{} needs {} of {} if {} fails", resource.name, peak, limit,
                       nodes_[failed_node].name);
  }
  return std::nullopt;
}

int64_t SampledLedger::ComputeFuturePeak(const LoadSeries& load,
                                         const LoadSeries& extra_load) const {
  const size_t count = std::max(load.samples.size(), extra_load.samples.size());
  int64_t peak = 0;
  for (size_t index = std::min(first_future_index_, count - 1); index < count; ++index) {
    peak = std::max(peak, (load.samples.empty() ? 0 : load.samples[index]) +
                              (extra_load.samples.empty() ? 0 : extra_load.samples[index]));
  }
  return peak;
}

}  // namespace wavelength
