#pragma once

#include "controller/driver/api/play_policy.h"
#include "controller/driver/api/viewer_authorizer.h"
#include "controller/driver/audit/audit_recorder.h"
#include "controller/driver/audit/event_formatter.h"
#include "controller/driver/audit/foreign_shard_monitor.h"
#include "controller/driver/core_runner.h"
#include "controller/driver/relayed/relay_directory.h"
#include "controller/driver/settings_view.h"
#include "controller/driver/shard_router.h"
#include "controller/driver/status/shard_monitor.h"
#include "controller/driver/store_fence.h"
#include "net/admitted_addresses.h"
#include "replication/controller_titles.h"

namespace wavelength {

class SettingsPublisher;
class SettingsReconciler;
class SilentRelayChecker;

// The parts of a controller that its HTTP handlers use. It must outlive the HTTP server.
struct ApiContext {
  const ClusterConfig& config;
  const ControllerConfig& self;
  BearerTokens operator_token;
  ClusterSecret secret;
  ViewerAuthorizer viewer_authorizer;
  PlayPolicy play_policy;
  MetricRegistry& metrics;
  ControllerTitles& titles;
  const SettingsView& settings;
  CoreRunner& core;
  SettingsReconciler& reconciler;
  SettingsPublisher& settings_publisher;
  const SilentRelayChecker& relay_checker;
  const LeaderDirectory& leaders;
  ShardRouter& shard_router;
  AdmittedAddresses& admitted_addresses;
  const RelayDirectory& relays;
  ShardMonitor& monitor;
  AuditRecorder& recorder;
  const EventFormatter& formatter;
  const ForeignShardMonitor& foreign_shards;
  const StoreFence& fence;
};

// docs/api.md describes the routes.
void AddStreamRoutes(HttpRouter& router, const ApiContext& context);
void AddHlsRoutes(HttpRouter& router, const ApiContext& context);
void AddTitleRoutes(HttpRouter& router, const ApiContext& context);
void AddRelayRoutes(HttpRouter& router, const ApiContext& context);
void AddOperatorRoutes(HttpRouter& router, const ApiContext& context);
void AddSettingRoutes(HttpRouter& router, const ApiContext& context);
void AddAuditRoutes(HttpRouter& router, const ApiContext& context);
void AddPageRoutes(HttpRouter& router);

}  // namespace wavelength
