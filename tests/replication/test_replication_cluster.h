#pragma once

#include <atomic>
#include <map>

#include "base/number_text.h"
#include "catalog/title_generator.h"
#include "net/node_settings.h"
#include "replication/controller_titles.h"
#include "replication/origin_titles.h"
#include "replication/publisher.h"
#include "replication/title_manifest.h"
#include "tests/store/test_store.h"

namespace wavelength {

inline Status PublishTitle(const ClusterAccess& cluster, const std::filesystem::path& directory,
                           const LabelChange& label = {}) {
  WL_ASSIGN_OR_RETURN(const pb::TitleManifest manifest, BuildTitleManifest(directory));
  WL_ASSIGN_OR_RETURN(auto client, PublicationClient::Open(cluster, manifest.title_id()));
  return PublishTitle(client, manifest, directory, label);
}

inline Status RenameTitle(const ClusterAccess& cluster, const std::string& id, std::string name) {
  WL_ASSIGN_OR_RETURN(auto client, PublicationClient::Open(cluster, id));
  return client.ChangeLabel({.name = std::move(name)});
}

// The replication part of one controller or origin, with its HTTP listener.
template <typename Titles>
struct TestTitleNode {
  TestTitleNode(const ClusterConfig& config, const auto& node, Duration read_delay = {})
      : titles(Titles::Start(config, node).value()) {
    HttpRouter router;
    if constexpr (std::is_same_v<Titles, ControllerTitles>) {
      titles->AddRoutes(
          router, {.on_publication = [](const pb::TitleRecord&) {},
                   .wait_for_events = [] { return Status(); },
                   .on_origin_token_refusal = [](const ServerRequest&) {},
                   .is_leader = [] { return true; },
                   .is_revoked = [](const std::string&) { return false; },
                   .read_revocations = [] { return pb::Revocations(); },
                   .restore_revocations =
                       [](const auto& names) { return std::vector(names.begin(), names.end()); },
                   .is_taken_down = [](const std::string&) { return false; },
                   .restore_takedowns =
                       [this](const RecoveredTakedowns& takedowns) {
                         std::vector<std::string> title_ids;
                         if (!marks_restored_takedowns) return title_ids;
                         for (const auto& [title_id, state] : takedowns)
                           title_ids.push_back(title_id);
                         titles->SetTakenDownTitles(title_ids).value();
                         return title_ids;
                       },
                   .wait_for_takedowns = [] { return Status(); },
                   .read_store_times = [] { return std::vector<int64_t>(); },
                   .mark_store_restored = [](const auto&) { return Status(); }});
    } else {
      titles->AddRoutes(router, [read_delay](std::string_view) {
        std::this_thread::sleep_for(read_delay);
        return false;
      });
    }
    server = StartHttpServer(MakeHttpServerOptions(config, node, {}), std::move(router)).value();
  }

  // Marks the records within restore_takedowns, the earliest time at which a leader can do so.
  std::atomic<bool> marks_restored_takedowns = false;
  std::unique_ptr<Titles> titles;
  std::unique_ptr<TcpServer> server;
};

struct TestTitle {
  std::filesystem::path directory;
  uint64_t version = 0;
  std::string media;  // The contents of 0.ts.
};

// A store, two controllers and some origins. Erasing a node from its map stops it.
struct TestReplicationCluster : TestStore {
  explicit TestReplicationCluster(int origin_count, int replica_count = 3) {
    config.catalog = {.replica_count = replica_count, .retention = 1s};
    for (int index = 0; index < origin_count; ++index) ConfigureOrigin();
    for (int index = 0; index < 2; ++index) AddNode(config.controllers, "controller");
    for (int index = 0; index < 2; ++index) StartController(index);
    for (int index = 0; index < origin_count; ++index) StartOrigin(index);
    access = {{config.GetPublicUrl(config.controllers[0])}, kSecret};
  }

  void StartController(int index) {
    controllers.try_emplace(index, config, config.controllers[index]);
  }
  void StartOrigin(int index, Duration read_delay = {}) {
    origins.try_emplace(index, config, config.origins[index], read_delay);
  }

  void ConfigureOrigin() { AddNode(config.origins, "origin").egress = 100_Mbps; }
  void AddOrigin() {
    ConfigureOrigin();
    StartOrigin(static_cast<int>(config.origins.size()) - 1);
  }

  TestTitle WriteTitle(const std::string& id, char content = 'a') const {
    const GeneratedCatalogSpec spec{.min_duration = 10s, .max_duration = 10s};
    const std::vector ladder = {BuildSyntheticFrameIndex(TitleGenerator(spec).DrawRecipe(0), 0)};
    const std::vector titles = {
        PrecomputeTitle({.id = id, .content_hash = static_cast<uint64_t>(content)}, ladder)
            .value()};
    const uint64_t version = titles[0].entry.version;
    TestTitle title{directory.path() / std::to_string(version), version};
    while (title.media.size() < media_size)
      title.media += content + std::to_string(title.media.size());
    CreateDirectories(title.directory).value();
    WriteCatalogFile(title.directory / "title.catalog", titles).value();
    WriteFileAtomically(title.directory / "0.ts", title.media, {.sync = false}).value();
    WriteFileAtomically(title.directory / "en.vtt", "WEBVTT", {.sync = false}).value();
    return title;
  }

  TestTitle AddTitle(const std::string& id, char content = 'a') const {
    TestTitle title = WriteTitle(id, content);
    PublishTitle(access, title.directory).value();
    return title;
  }

  static std::filesystem::path GetFilePath(const NodeConfig& node, const TestTitle& title,
                                           std::string_view name) {
    return node.data_directory / "titles" / FormatHexWord(title.version) / name;
  }

  std::filesystem::path GetMediaPath(int origin_index, const TestTitle& title) const {
    return GetFilePath(config.origins.at(origin_index), title, "0.ts");
  }

  // The running origins that serve the title's exact media.
  int CountReplicas(const TestTitle& title) const {
    return std::ranges::count_if(origins, [&](const auto& origin) {
      if (!origin.second.titles->FindTitle(title.version)) return false;
      const Result<std::string> media = ReadFile(GetMediaPath(origin.first, title));
      return media && *media == title.media;
    });
  }

  // Of the controller that does not receive the publisher's requests.
  const TitleRegistry& registry() const { return controllers.at(1).titles->registry(); }

  // With the running origins as the connected ones.
  CatalogHealth GetHealth() const {
    std::set<std::string> names;
    for (const auto& [index, origin] : origins) names.insert(config.origins[index].name);
    return controllers.at(1).titles->GetCatalogHealth(names, {});
  }

  size_t media_size = 200'000;
  ClusterAccess access;
  std::map<int, TestTitleNode<OriginTitles>> origins;
  std::map<int, TestTitleNode<ControllerTitles>> controllers;
};

// Stops every node, and starts an empty store and the controllers.
inline void LoseStore(TestReplicationCluster& cluster) {
  cluster.origins.clear();
  cluster.controllers.clear();
  cluster.Stop();
  RemoveRecursively(cluster.config.stores[0].data_directory).value();
  cluster.Start();
  for (const int index : {0, 1}) cluster.StartController(index);
}

inline std::vector<std::string> RestoreAndListDifferences(const TestReplicationCluster& cluster,
                                                          const std::filesystem::path& path) {
  const RestoreSummary summary = RestoreBackupFile(cluster.access, path).value();
  std::vector<std::string> lines;
  for (const pb::RestoreDifference& difference : summary.reply.differences()) {
    lines.push_back(difference.title_id() + " " +
                    pb::RestoreDifference::Kind_Name(difference.kind()));
  }
  for (const std::string& name : summary.reply.unreachable_origins()) lines.push_back(name);
  return lines;
}

}  // namespace wavelength
