#pragma once

#include "net/http_router.h"
#include "replication/registry_updater.h"

// Both sides of POST /v1/catalog/refresh, with which a controller confirms a change only after the
// controllers that admit streams have loaded it. Every function blocks.
namespace wavelength {

// Loads the newest records, and answers whether that is complete for the request's `title` or else
// for all titles.
HttpResponse ServeRefreshRequest(const ServerRequest& request, const TitleStore& store,
                                 RegistryUpdater& updater, bool is_leader);

// Returns once each shard's leader has loaded the title's record. With an empty `title_id`, it
// waits for all records, and also for the standbys. A controller that is not running loads them
// when it starts.
Status RefreshControllers(ReplicationContext& context, const std::string& title_id = "");

}  // namespace wavelength
