#include "replication/origin_titles.h"

#include "base/periodic_thread.h"
#include "base/random.h"
#include "replication/replica_reconciler.h"
#include "replication/replica_scrubber.h"
#include "replication/replica_server.h"

namespace wavelength {
namespace {

class ReplicatedOriginTitles final : public OriginTitles {
 public:
  ReplicatedOriginTitles(std::unique_ptr<ReplicationContext> context, const OriginConfig& origin,
                         const TitleList& generated_titles)
      : context_(std::move(context)),
        log_(origin.data_directory),
        server_(*context_, log_, origin),
        copier_(*context_),
        scrubber_(context_->directory),
        reconciler_(*context_, MakeOriginAddress(context_->config, origin), copier_, log_),
        thread_(
            StartPeriodicThread([this](const std::stop_token&) { return reconciler_.RunStep(); })) {
    for (const auto& title : generated_titles) generated_titles_[title->version()] = title;
  }

  std::shared_ptr<const Title> FindTitle(uint64_t version) const override {
    const auto generated = generated_titles_.find(version);
    if (generated != generated_titles_.end()) return generated->second;
    return context_->directory.FindTitle(version);
  }

  std::shared_ptr<ReplicaFile> FindFile(uint64_t version, std::string_view name) const override {
    return context_->directory.FindFile(version, name);
  }

  std::shared_ptr<ReplicaFile> DrawMediaFile() const override {
    return context_->directory.DrawMediaFile(DeriveSeed(0, ++draw_count_));
  }

  void SetRangeLoader(BackgroundReadGate::RangeLoader loader) override {
    context_->directory.read_gate().SetLoader(std::move(loader));
  }

  ReplicaStatistics GetStatistics() const override {
    const ReplicaDirectory& directory = context_->directory;
    ReplicaStatistics statistics{
        .unverified_file_count = scrubber_.unverified_file_count(),
        .pending_copy_count = static_cast<int64_t>(copier_.GetPendingCount()),
        .damaged_file_count = directory.damaged_file_count(),
        .repair_count = directory.repair_count(),
        .scrubbed_byte_count = scrubber_.scrubbed_byte_count()};
    for (const auto& replica : directory.ListReplicas()) {
      ++statistics.replica_count;
      statistics.damaged_replica_count += replica->HasDamagedFile();
    }
    return statistics;
  }

  void SetUnreservedEgress(Rate rate) override { server_.SetUnreservedEgress(rate); }

  void AddRoutes(HttpRouter& router, RevocationCheck is_revoked) override {
    server_.AddRoutes(router, std::move(is_revoked));
  }

 private:
  const std::unique_ptr<ReplicationContext> context_;
  std::unordered_map<uint64_t, std::shared_ptr<const Title>> generated_titles_;
  mutable std::atomic<uint64_t> draw_count_ = 0;
  PublicationLog log_;
  ReplicaServer server_;
  ReplicaCopier copier_;
  ReplicaScrubber scrubber_;
  ReplicaReconciler reconciler_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<OriginTitles>> OriginTitles::Start(const ClusterConfig& config,
                                                          const OriginConfig& origin) {
  WL_ASSIGN_OR_RETURN(auto context, ReplicationContext::Create(config, origin));
  WL_ASSIGN_OR_RETURN(const TitleList generated_titles, context->OpenGeneratedTitles());
  return std::make_unique<ReplicatedOriginTitles>(std::move(context), origin, generated_titles);
}

}  // namespace wavelength
