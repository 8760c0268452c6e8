#include "checker/sampled_ledger.h"

#include "checker/sample_series.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr int kMaxDenseSampleCount = 2000;
constexpr double kSampleIntervalGrowth = 1.04;
// The samples of these take about 10 MB, so they stay in the last-level cache until their use.
constexpr size_t kReservationsPerSampling = 512;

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

// Whether the configured region of `relay_name` is large enough, whatever the log states.
bool PermitsFloorBackups(const ClusterConfig& cluster, const std::string& relay_name) {
  const auto relay = std::ranges::find(cluster.relays, relay_name, &RelayConfig::name);
  return relay != cluster.relays.end() &&
         std::ranges::count(cluster.relays, relay->region, &RelayConfig::region) >=
             cluster.admission.min_relays_for_floor_backups;
}

struct RateSpans {
  std::span<const int64_t> send;
  std::span<const int64_t> fetch;
};

RateSpans TakeLastRates(const ReservedRates& rates, size_t count) {
  return {std::span(rates.send).last(count), std::span(rates.fetch).last(count)};
}

// The records that the log takes back before any viewer has heard of them.
std::unordered_set<const pb::StreamRecord*> FindUndoneAdmissions(
    const std::vector<TimedBatch>& log) {
  std::unordered_set<const pb::StreamRecord*> undone_records;
  std::unordered_map<StreamId, const pb::StreamRecord*> last_records;
  for (const TimedBatch& entry : log) {
    for (const pb::LogRecord& record : entry.batch->records()) {
      if (!record.has_stream() || record.is_snapshot()) continue;
      const pb::StreamRecord& stream = record.stream();
      const pb::StreamRecord* previous = std::exchange(last_records[stream.stream_id()], &stream);
      if (stream.cause() == pb::CAUSE_ROLLBACK) undone_records.insert(previous);
    }
  }
  return undone_records;
}

}  // namespace

SampledLedger::SampledLedger(const std::vector<TimedBatch>& log, const ClusterConfig& cluster,
                             const TitlesByVersion& titles, const ConfirmationTimes& confirmations,
                             ViolationLog& violations)
    : log_(log),
      cluster_(cluster),
      titles_(titles),
      confirmations_(confirmations),
      violations_(violations),
      sample_times_(ChooseSampleTimes(log, titles)),
      undone_admissions_(FindUndoneAdmissions(log)),
      link_members_(ListCheckedLinks(cluster, log)) {
  for (const LinkMembers& link : link_members_) shared_links_.push_back({link.name});
}

SampledLedger::ResourceChanges SampledLedger::ApplyNextBatch() {
  const TimedBatch& entry = log_.at(next_batch_index_++);
  batch_time_ = entry.time;
  batch_ledger_time_ = Duration(entry.batch->ledger_time_us());
  while (first_future_index_ + 1 < sample_times_.size() &&
         sample_times_[first_future_index_] < batch_ledger_time_) {
    ++first_future_index_;
  }
  while (present_interval_index_ < first_future_index_ &&
         sample_times_[present_interval_index_] / kReservedInterval <
             batch_ledger_time_ / kReservedInterval) {
    ++present_interval_index_;
  }
  if (next_batch_index_ > sampled_batch_end_) SampleNextReservations();
  for (const pb::LogRecord& record : entry.batch->records()) {
    if (record.is_snapshot()) continue;
    if (record.has_node()) ApplyNodeRecord(record.node());
    if (record.has_shared_link()) ApplySharedLinkRecord(record.shared_link());
    if (record.has_stream()) ApplyStreamRecord(record.stream());
  }
  CheckBuffers();
  return std::exchange(changes_, {});
}

void SampledLedger::SampleNextReservations() {
  sampled_reservations_.clear();
  while (sampled_batch_end_ < log_.size() &&
         sampled_reservations_.size() < kReservationsPerSampling) {
    for (const pb::LogRecord& record : log_[sampled_batch_end_++].batch->records()) {
      if (!record.has_stream() || record.is_snapshot()) continue;
      const pb::Reservation& reservation = record.stream().reservation();
      if (reservation.has_path()) sampled_reservations_.try_emplace(&reservation);
      const auto previous = reservations_.find(record.stream().stream_id());
      if (previous != reservations_.end()) sampled_reservations_.try_emplace(previous->second);
    }
  }
  SampleReservations(titles_, cluster_.byte_scale,
                     std::span(sample_times_).subspan(present_interval_index_),
                     sampled_reservations_);
}

void SampledLedger::ApplyNodeRecord(const pb::NodeRecord& record) {
  Node& node = nodes_[record.index()];
  if (node.name != record.hello().name()) {
    node.name = record.hello().name();
    node.permits_floor_backups = PermitsFloorBackups(cluster_, node.name);
    upstream_links_.clear();
  }
  const auto set_capacity = [&](Resource& resource, std::string_view kind, int64_t measured,
                                int64_t limit) {
    resource.name = fmt::format("{}/{}", node.name, kind);
    resource.has_logged_capacity = true;
    resource.measured = measured;
    resource.limit = limit;
    resource.share_ppm = record.share_ppm();
    resource.bursts.SetCapacity(batch_ledger_time_, Rate(ComputeShare(resource, limit)));
    changes_.try_emplace(&resource);
  };
  const pb::NodeCapacity& capacity = record.capacity();
  const pb::LinkCapacity& disk = capacity.has_disk() ? capacity.disk() : capacity.egress();
  set_capacity(node.egress, "egress",
               std::min(capacity.egress().measured_bps(), disk.measured_bps()),
               std::min(capacity.egress().limit_bps(), disk.limit_bps()));
  if (record.hello().role() != pb::ROLE_RELAY) {
    node.egress.disk_name = node.name + "/disk";
    if (ExceedsLimit(node.egress))
      DetectExcess(ListLinkMembers(cluster_, SharedLink{.origins = {node.name}}));
    return;
  }
  set_capacity(node.ingress, "ingress", capacity.ingress().measured_bps(),
               capacity.ingress().limit_bps());
  set_capacity(node.buffer, "buffer", record.hello().buffer_bytes(), record.hello().buffer_bytes());
  if (!ExceedsLimit(node.ingress)) return;
  LinkMembers paths = ListLinkMembers(cluster_, SharedLink());
  paths.relays = {node.name};
  DetectExcess(paths);
}

void SampledLedger::ApplySharedLinkRecord(const pb::SharedLinkRecord& record) {
  const LinkMembers members = ListLinkMembers(cluster_, record);
  for (size_t index = 0; index < shared_links_.size(); ++index) {
    Resource& link = shared_links_[index];
    if (link.name != record.name()) {
      if (link.has_logged_capacity || !record.has_capacity() ||
          link_members_[index].origins != members.origins ||
          link_members_[index].relays != members.relays) {
        continue;
      }
      // The log has the estimate of an undeclared link under the name of another with its paths.
      const bool has_limit = record.probed_limit_bps() != 0 || record.delivery_limit_bps() != 0;
      link.limit = has_limit ? record.capacity().limit_bps() : 0;
      changes_.try_emplace(&link);
      continue;
    }
    link.has_logged_capacity = record.has_capacity() && link_members_[index] == members &&
                               record.kind() != pb::SharedLinkRecord::REMOVED;
    link.measured = record.capacity().measured_bps();
    link.limit = record.capacity().limit_bps();
    link.share_ppm = record.share_ppm();
    link.bursts.SetCapacity(batch_ledger_time_, Rate(ComputeShare(link, link.limit)));
    changes_.try_emplace(&link);
    if (!link.has_logged_capacity || !ExceedsLimit(link)) continue;
    DetectExcess(members);
    // The limit of an origin without CPU time is that of a link which has all its reservations.
    for (auto& [node_index, node] : nodes_) {
      if (record.delivery_limit_bps() != 0 && members.origins == std::set{node.name} &&
          ComputeFuturePeak(link) == ComputeFuturePeak(node.egress)) {
        changes_[&node.egress].detects_excess = true;
      }
    }
  }
}

bool SampledLedger::ExceedsLimit(const Resource& resource) const {
  return !resource.load.samples.empty() &&
         ComputeFuturePeak(resource) > ComputeShare(resource, resource.limit);
}

void SampledLedger::DetectExcess(const LinkMembers& paths) {
  for (size_t index = 0; index < shared_links_.size(); ++index) {
    if (link_members_[index].SharesPathWith(paths))
      changes_[&shared_links_[index]].detects_excess = true;
  }
}

// The controller may know a shared link only by another link of its paths.
bool SampledLedger::RelievesLink(const pb::StreamRecord& record, const Resource& link) const {
  if (record.cause() != pb::CAUSE_CAPACITY_DROP) return false;
  if (std::ranges::count(shared_links_, link.name, &Resource::name) == 0) {
    return record.resource() == link.name ||
           (!link.disk_name.empty() && record.resource() == link.disk_name);
  }
  return std::ranges::none_of(cluster_.relays, [&](const RelayConfig& relay) {
    return record.resource() == relay.name + "/egress";
  });
}

void SampledLedger::ApplyStreamRecord(const pb::StreamRecord& record) {
  if (undone_admissions_.contains(&record)) return;
  const auto previous = reservations_.extract(record.stream_id());
  if (previous) {
    for (const Claim& claim : AddReservation(*previous.mapped(), -1)) {
      if (!claim.failed_node && RelievesLink(record, *claim.resource))
        changes_[claim.resource].detects_excess = true;
    }
  }
  if (!record.reservation().has_path()) return;
  reservations_[record.stream_id()] = &record.reservation();
  const std::vector<Claim> claims = AddReservation(record.reservation(), 1);
  if (claims.empty()) {
    violations_.Add(ViolationKind::kUnrecordedChange, batch_time_,
                    "the schedule of stream {:016x} is not in the catalog", record.stream_id());
  }
  for (const Claim& claim : claims) {
    if (!claim.failed_node) changes_[claim.resource].cause = record.cause();
  }
  // A change of the path alone repeats the record of a burst.
  if (!previous || previous.mapped()->clock_origin_us() != record.reservation().clock_origin_us()) {
    AddBurst(record, claims);
  }
  if (previous) return;
  CheckAdmission(record, claims);
  if (record.cause() != pb::CAUSE_PLAY && record.cause() != pb::CAUSE_DEQUEUE) return;
  for (const Claim& claim : claims) {
    if (claim.failed_node) continue;
    std::optional<Duration>& time = changes_[claim.resource].confirmation_time;
    time = std::max(time, {FindConfirmationTime(record.stream_id())});
  }
}

void SampledLedger::CheckAdmission(const pb::StreamRecord& record, std::span<const Claim> claims) {
  // A suspended or parked stream that returns may use the spare, but must fit the limit.
  const bool may_use_spare = record.cause() == pb::CAUSE_RESUME || record.cause() == pb::CAUSE_SEEK;
  for (const Claim& claim : claims) {
    const Resource& resource = *claim.resource;
    if (!resource.has_logged_capacity) continue;
    const bool fits_limit = resource.load.peak <= ComputeShare(resource, resource.limit);
    // A cached stream has no bytes of its own, so it takes none of a buffer's spare.
    const int64_t buffer_size = claim.failed_node ? record.reservation().backup_buffer_bytes()
                                                  : record.reservation().relay_buffer_bytes();
    const bool is_empty = buffer_size == 0 && resource.name.ends_with("/buffer");
    if ((may_use_spare || is_empty) && (claim.failed_node || fits_limit)) continue;
    const std::optional<std::string> excess = FindExcess(claim);
    if (!excess) continue;
    violations_.Add(ViolationKind::kOverbooking, batch_time_, "with stream {:016x}, {}",
                    record.stream_id(), *excess);
    return;
  }
}

// A failover or a seek is no admission, but must not exceed a buffer either.
void SampledLedger::CheckBuffers() {
  for (const auto& [resource, change] : changes_) {
    if (!resource->name.ends_with("/buffer") || change.confirmation_time) continue;
    if (resource->load.peak <= resource->limit) continue;
    violations_.Add(ViolationKind::kOverbooking, batch_time_, "{} has {} reserved of {}",
                    resource->name, resource->load.peak, resource->limit);
  }
}

void SampledLedger::AddBurst(const pb::StreamRecord& record, std::span<const Claim> claims) {
  const pb::Reservation& reservation = record.reservation();
  if (claims.empty() || reservation.skipped_delay_us() == 0) return;
  const SampledReservation& sampled = sampled_reservations_.at(&reservation).value();
  const BurstSizes& sizes = sampled.burst_sizes;
  const size_t future_count = sample_times_.size() - first_future_index_;
  const Node& relay = nodes_[reservation.path().relay()];
  for (const auto& [link, failed_node] : claims) {
    if (failed_node || !link->has_logged_capacity || link == &relay.buffer) continue;
    const bool is_last_hop = link == &relay.egress;
    const std::span own_rates(is_last_hop ? sampled.rates.send : sampled.rates.fetch);
    const int64_t own_rate = own_rates.last(future_count).front();
    link->bursts.AddBurst(
        {.stream_id = record.stream_id(),
         .planned_at = Duration(reservation.planned_at_us()),
         .logged_at = batch_ledger_time_,
         .size = is_last_hop ? sizes.send : sizes.fetch,
         .reserved_rate = Rate(link->load.samples[first_future_index_] - own_rate)});
  }
}

void SampledLedger::CheckBursts() {
  const auto check_link = [&](const Resource& link) {
    const auto excess = link.bursts.FindExcess(sample_times_, link.load.samples);
    if (!excess) return;
    violations_.Add(
        ViolationKind::kOverbooking, batch_time_ - (batch_ledger_time_ - excess->burst.logged_at),
        "with stream {:016x}, {} has {} bytes of start bursts, and may have {}",
        excess->burst.stream_id, link.name, excess->backlog.count(), excess->max_backlog.count());
  };
  for (const auto& [index, node] : nodes_) {
    check_link(node.egress);
    check_link(node.ingress);
  }
  std::ranges::for_each(shared_links_, check_link);
}

// The current batch was durable when its leader began the next, and when the viewer was answered.
Duration SampledLedger::FindConfirmationTime(StreamId id) const {
  const auto confirmation = confirmations_.find(id);
  if (confirmation == confirmations_.end() || next_batch_index_ == log_.size()) return batch_time_;
  const TimedBatch& next = log_[next_batch_index_];
  if (next.batch->epoch() != log_[next_batch_index_ - 1].batch->epoch()) return batch_time_;
  return std::max(batch_time_, std::min(confirmation->second, next.time));
}

const std::vector<SampledLedger::Resource*>& SampledLedger::ListUpstreamLinks(uint32_t origin,
                                                                              uint32_t relay) {
  std::vector<Resource*>& links = upstream_links_[uint64_t{origin} << 32 | relay];
  if (!links.empty()) return links;
  links.push_back(&nodes_[origin].egress);
  for (size_t index = 0; index < shared_links_.size(); ++index) {
    if (link_members_[index].CarriesPath(nodes_[origin].name, nodes_[relay].name))
      links.push_back(&shared_links_[index]);
  }
  return links;
}

std::vector<SampledLedger::Claim> SampledLedger::AddReservation(const pb::Reservation& reservation,
                                                                int sign) {
  const std::optional<SampledReservation>& sampled = sampled_reservations_.at(&reservation);
  if (!sampled) return {};
  const std::span<const Duration> times = sample_times_;
  const RateSpans rates = TakeLastRates(sampled->rates, times.size() - first_future_index_);
  const RateSpans peaks =
      TakeLastRates(sampled->interval_rates, times.size() - present_interval_index_);
  std::vector<Claim> claims;
  const auto add_claim = [&](Resource& resource, std::optional<uint32_t> failed_node,
                             std::span<const int64_t> samples) {
    AddLoad(claims.emplace_back(Claim{&resource, failed_node}), times.size(), samples, sign);
  };
  const auto add_buffer_claim = [&](Resource& buffer, std::optional<uint32_t> failed_node,
                                    int64_t size) {
    AddLoad(claims.emplace_back(Claim{&buffer, failed_node}), 1, {&size, 1}, sign);
  };

  const pb::Path& path = reservation.path();
  // After a failure, the stream leaves its links and takes `new_links`, which can be the same.
  const std::vector<Resource*>& links = ListUpstreamLinks(path.origin(), path.relay());
  const auto add_backup_claims = [&](uint32_t failed_node, const std::vector<Resource*>& new_links,
                                     std::span<const int64_t> samples) {
    for (Resource* link : new_links) add_claim(*link, failed_node, samples);
    for (Resource* link : links) {
      if (link != &nodes_[failed_node].egress)
        AddLoad({link, failed_node}, times.size(), rates.fetch, -sign);
    }
  };
  const bool reads_origin = reservation.cache_fill_id() == 0;
  Node& relay = nodes_[path.relay()];
  if (reservation.fill_rate_bps() == 0) {
    add_claim(relay.egress, {}, rates.send);
    AddIntervalLoad(relay.egress, peaks.send, sign);
  }
  const bool is_window = !reservation.window_size_fractions().empty();
  if (is_window) AddWindowSizes(relay, reservation, sign);
  add_buffer_claim(
      relay.buffer, {},
      sign * UpdateWindowPeak(relay) + (is_window ? 0 : reservation.relay_buffer_bytes()));
  if (reads_origin) {
    add_claim(relay.ingress, {}, rates.fetch);
    AddIntervalLoad(relay.ingress, peaks.fetch, sign);
    for (Resource* link : links) {
      add_claim(*link, {}, rates.fetch);
      AddIntervalLoad(*link, peaks.fetch, sign);
    }
    if (path.has_backup_origin()) {
      add_backup_claims(path.origin(), ListUpstreamLinks(path.backup_origin(), path.relay()),
                        rates.fetch);
    }
  }
  if (!path.has_backup_relay()) return claims;

  Node& backup = nodes_[path.backup_relay()];
  std::vector<int64_t> backup_rates(rates.send.begin(), rates.send.end());
  if (reservation.has_floor_backup() && relay.permits_floor_backups) {
    for (int64_t& rate : backup_rates) {
      const auto varying_floor =
          static_cast<int64_t>(double{reservation.floor_fraction()} * static_cast<double>(rate));
      rate = std::max(reservation.send_floor_bps(),
                      std::min(varying_floor, reservation.max_floor_bps()));
    }
  }
  add_claim(backup.egress, path.relay(), backup_rates);
  if (const int64_t change = UpdateWindowPeak(backup); change != 0) {
    AddLoad({&backup.buffer, {}}, 1, {&change, 1}, 1);
  }
  add_buffer_claim(backup.buffer, path.relay(), reservation.backup_buffer_bytes());
  if (reads_origin) {
    add_claim(backup.ingress, path.relay(), backup_rates);
    add_backup_claims(path.relay(), ListUpstreamLinks(path.origin(), path.backup_relay()),
                      rates.send);
  } else if (reservation.has_uncached_backup()) {
    add_claim(backup.ingress, path.relay(), backup_rates);
    for (Resource* link : ListUpstreamLinks(path.origin(), path.backup_relay()))
      add_claim(*link, path.relay(), rates.send);
  }
  return claims;
}

void SampledLedger::AddWindowSizes(Node& relay, const pb::Reservation& window, int sign) const {
  relay.window_sizes.resize(sample_times_.size());
  for (size_t index = first_future_index_; index < sample_times_.size(); ++index) {
    relay.window_sizes[index] += sign * GetBufferSize(window, sample_times_[index]).count();
  }
}

int64_t SampledLedger::UpdateWindowPeak(Node& relay) const {
  if (relay.window_sizes.empty()) return 0;
  const int64_t peak = FindMaxSample(std::span(relay.window_sizes).subspan(first_future_index_));
  return peak - std::exchange(relay.window_peak, peak);
}

void SampledLedger::AddLoad(const Claim& claim, size_t series_size,
                            std::span<const int64_t> samples, int sign) {
  LoadSeries& series =
      claim.failed_node ? claim.resource->failure_loads[*claim.failed_node] : claim.resource->load;
  series.samples.resize(series_size);
  series.peak = AddSamples(samples, sign, std::span(series.samples).last(samples.size()));
  if (!claim.failed_node) changes_.try_emplace(claim.resource);
}

void SampledLedger::AddIntervalLoad(Resource& link, std::span<const int64_t> samples,
                                    int sign) const {
  link.interval_load.resize(sample_times_.size());
  AddSamples(samples, sign, std::span(link.interval_load).last(samples.size()));
}

int64_t SampledLedger::ComputeIntervalPeak(const Resource& resource) const {
  if (resource.interval_load.empty()) return 0;
  return FindMaxSample(std::span(resource.interval_load).subspan(present_interval_index_));
}

int64_t SampledLedger::ComputePeakFrom(const Resource& resource, Duration time) const {
  if (resource.load.samples.empty()) return 0;
  Duration ledger_time = batch_ledger_time_ + (time - batch_time_);
  // The ledger time at which a new leader changes its first stream can omit an outage.
  const auto changes_stream = [](const TimedBatch& entry) {
    return std::ranges::any_of(entry.batch->records(), [](const pb::LogRecord& record) {
      return record.has_stream() && !record.is_snapshot();
    });
  };
  const auto later_batches = std::span(log_).subspan(next_batch_index_);
  const auto next = std::ranges::find_if(later_batches, changes_stream);
  if (next != later_batches.end()) {
    ledger_time = std::min(ledger_time, Duration(next->batch->ledger_time_us()));
  }
  size_t index = first_future_index_;
  while (index + 1 < sample_times_.size() && sample_times_[index + 1] <= ledger_time) ++index;
  return std::ranges::max(std::span(resource.load.samples).subspan(index));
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
  const auto get_future = [&](std::span<const int64_t> samples) {
    return samples.empty() ? samples
                           : samples.subspan(std::min(first_future_index_, samples.size() - 1));
  };
  const std::span<const int64_t> samples = get_future(load.samples);
  const std::span<const int64_t> extra_samples = get_future(extra_load.samples);
  if (extra_samples.empty()) return FindMaxSample(samples);
  return samples.empty() ? FindMaxSample(extra_samples) : FindMaxSampleSum(samples, extra_samples);
}

}  // namespace wavelength
