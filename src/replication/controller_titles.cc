#include "replication/controller_titles.h"

#include "base/periodic_thread.h"
#include "replication/placement.h"
#include "replication/publication_server.h"

namespace wavelength {
namespace {

class ReplicatedControllerTitles final : public ControllerTitles {
 public:
  ReplicatedControllerTitles(std::unique_ptr<ReplicationContext> context,
                             const TitleList& generated_titles)
      : context_(std::move(context)), updater_(*context_, registry_), server_(*context_, updater_) {
    std::vector<std::string> origins;
    for (const OriginConfig& origin : context_->config.origins) origins.push_back(origin.name);
    for (const auto& title : generated_titles) {
      registry_.Put({title, SelectReplicaOrigins(title->id(), origins,
                                                 context_->config.catalog.replica_count)});
    }
    thread_ = StartPeriodicThread([this](const std::stop_token&) { return updater_.RunStep(); });
  }

  const TitleRegistry& registry() const override { return registry_; }

  std::filesystem::path GetTitleDirectory(uint64_t version) const override {
    return context_->directory.GetPath(version);
  }

  Status CheckReady() const override {
    if (updater_.is_ready()) return {};
    return MakeError(ErrorCode::kUnavailable, "the published titles have not been loaded");
  }

  void AddRoutes(HttpRouter& router) override { server_.AddRoutes(router); }

 private:
  const std::unique_ptr<ReplicationContext> context_;
  TitleRegistry registry_;
  RegistryUpdater updater_;
  PublicationServer server_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<ControllerTitles>> ControllerTitles::Start(
    const ClusterConfig& config, const ControllerConfig& controller) {
  WL_ASSIGN_OR_RETURN(auto context, ReplicationContext::Create(config, controller));
  WL_ASSIGN_OR_RETURN(const TitleList generated_titles, context->OpenGeneratedTitles());
  return std::make_unique<ReplicatedControllerTitles>(std::move(context), generated_titles);
}

}  // namespace wavelength
