#include "replication/controller_titles.h"

#include <spdlog/spdlog.h>

#include "base/periodic_thread.h"
#include "replication/catalog_server.h"
#include "replication/publication_server.h"
#include "replication/replica_scrubber.h"

namespace wavelength {
namespace {

class ReplicatedControllerTitles final : public ControllerTitles {
 public:
  ReplicatedControllerTitles(std::unique_ptr<ReplicationContext> context, TitleStore store,
                             TitleList generated_titles)
      : context_(std::move(context)),
        store_(std::move(store)),
        updater_(*context_, store_, registry_, std::move(generated_titles)),
        server_(*context_, store_, updater_),
        catalog_server_(store_, context_->secret),
        scrubber_(context_->directory),
        thread_(StartPeriodicThread([this](const std::stop_token&) { return updater_.RunStep(); })),
        retry_thread_(
            StartPeriodicThread(std::bind_front(&RegistryUpdater::RetryDownloads, &updater_))) {}

  const TitleRegistry& registry() const override { return registry_; }

  Result<std::string> ReadTitleFile(uint64_t version, std::string_view name) override {
    if (Result<std::string> contents = ReadCachedFile(version, name)) return contents;
    updater_.RunStep();
    return ReadCachedFile(version, name);
  }

  Task<Result<std::string>> FetchExcerpt(const MediaExcerptQuery& query,
                                         std::span<const std::string> origins) override {
    const OriginRoster roster = updater_.GetRoster().WithConfiguredOrigins(context_->config);
    for (const std::string& name : origins) {
      const auto address = roster.addresses.find(name);
      if (address == roster.addresses.end()) continue;
      Result<std::string> excerpt = co_await context_->client.FetchExcerpt(query, address->second);
      if (excerpt) co_return excerpt;
      spdlog::debug("cannot read {} from {}: {}", query.FormatTarget(), name,
                    excerpt.error().message);
    }
    co_return MakeError(ErrorCode::kUnavailable, "no origin supplies the title's media");
  }

  void RefreshRegistry() override { updater_.RunStep(); }

  CatalogHealth GetCatalogHealth(const std::set<std::string>& connected_origins,
                                 const std::set<std::string>& removed_origins) const override {
    const OriginRoster roster = updater_.GetRoster().WithConfiguredOrigins(context_->config);
    return ComputeCatalogHealth(registry_, roster, connected_origins, context_->config,
                                removed_origins, updater_.ListRetiredVersionHolders());
  }

  Status SetDrainedNodes(std::span<const std::string> names) override {
    const OriginRoster roster = updater_.GetRoster().WithConfiguredOrigins(context_->config);
    std::set<std::string> drained_names;
    for (const std::string& name : names) {
      if (roster.addresses.contains(name) || roster.drained_names.contains(name))
        drained_names.insert(name);
    }
    if (drained_names == roster.drained_names) return {};
    pb::DrainedOrigins origins;
    origins.mutable_names()->Assign(drained_names.begin(), drained_names.end());
    return store_.SetDrainedOrigins(origins);
  }

  Status SetTakenDownTitles(std::span<const std::string> title_ids) override {
    std::set<std::string> undone_ids = updater_.GetTakenDownTitleIds();
    for (const std::string& title_id : title_ids) {
      if (undone_ids.erase(title_id) > 0) continue;
      if (!updater_.HasRecord(title_id)) continue;
      WL_RETURN_IF_ERROR(server_.MarkTakedown(title_id, /*is_taken_down=*/true));
    }
    for (const std::string& title_id : undone_ids) {
      WL_RETURN_IF_ERROR(server_.MarkTakedown(title_id, /*is_taken_down=*/false));
    }
    return {};
  }

  Status SendTakedown(const std::string& title_id, bool is_taken_down) override {
    return server_.SendTakedown(title_id, is_taken_down);
  }

  Status SendRevocations(const pb::Revocations& revocations, Duration timeout) override {
    return server_.SendRevocations(revocations, timeout);
  }

  Status CheckReady() const override {
    if (updater_.is_ready()) return {};
    return MakeError(ErrorCode::kUnavailable, "the published titles have not been loaded");
  }

  Instant GetRegistryExpiry() const override { return updater_.expiry(); }

  void AddRoutes(HttpRouter& router, const ControllerHooks& hooks) override {
    server_.AddRoutes(router, hooks);
    catalog_server_.AddRoutes(router, hooks);
  }

 private:
  Result<std::string> ReadCachedFile(uint64_t version, std::string_view name) const {
    if (const auto file = context_->directory.FindFile(version, name)) return file->ReadContents();
    return MakeError(ErrorCode::kUnavailable, "this controller has not cached {} of the title",
                     name);
  }

  const std::unique_ptr<ReplicationContext> context_;
  const TitleStore store_;
  TitleRegistry registry_;
  RegistryUpdater updater_;
  PublicationServer server_;
  CatalogServer catalog_server_;
  ReplicaScrubber scrubber_;
  std::jthread thread_;
  std::jthread retry_thread_;
};

}  // namespace

Result<std::unique_ptr<ControllerTitles>> ControllerTitles::Start(
    const ClusterConfig& config, const ControllerConfig& controller) {
  WL_ASSIGN_OR_RETURN(auto context, ReplicationContext::Create(config, controller));
  WL_ASSIGN_OR_RETURN(TitleList generated_titles, context->OpenGeneratedTitles());
  WL_ASSIGN_OR_RETURN(const EtcdEndpoints endpoints, LoadEtcdEndpoints(config));
  return std::make_unique<ReplicatedControllerTitles>(
      std::move(context), TitleStore(EtcdClient(endpoints)), std::move(generated_titles));
}

}  // namespace wavelength
