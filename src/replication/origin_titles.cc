#include "replication/origin_titles.h"

#include "base/periodic_thread.h"
#include "replication/replica_reconciler.h"
#include "replication/replica_server.h"

namespace wavelength {
namespace {

class ReplicatedOriginTitles final : public OriginTitles {
 public:
  ReplicatedOriginTitles(std::unique_ptr<ReplicationContext> context, const OriginConfig& origin,
                         const TitleList& generated_titles)
      : context_(std::move(context)),
        server_(context_->directory, origin.egress),
        reconciler_(*context_, MakeOriginAddress(context_->config, origin)),
        thread_(StartPeriodicThread(std::bind_front(&ReplicaReconciler::RunStep, &reconciler_))) {
    for (const auto& title : generated_titles) generated_titles_[title->version()] = title;
  }

  std::shared_ptr<const Title> FindTitle(uint64_t version) const override {
    const auto generated = generated_titles_.find(version);
    if (generated != generated_titles_.end()) return generated->second;
    return context_->directory.FindTitle(version);
  }

  std::filesystem::path GetTitleDirectory(uint64_t version) const override {
    return context_->directory.GetPath(version);
  }

  void SetUnreservedEgress(Rate rate) override { server_.SetUnreservedEgress(rate); }

  void AddRoutes(HttpRouter& router) override { server_.AddRoutes(router, context_->route_tokens); }

 private:
  const std::unique_ptr<ReplicationContext> context_;
  std::unordered_map<uint64_t, std::shared_ptr<const Title>> generated_titles_;
  ReplicaServer server_;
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
