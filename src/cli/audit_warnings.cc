#include "cli/audit_warnings.h"

#include <boost/json/array.hpp>

#include "base/standard_streams.h"

namespace wavelength {

namespace json = boost::json;

void WarnOfMissingEvents(const json::value& page, std::set<std::string>& warnings) {
  const auto get_list = [&](const char* key) {
    const json::value* list = page.as_object().if_contains(key);
    return list ? list->as_array() : json::array();
  };
  const auto warn = [&](const std::string& text) {
    if (warnings.insert(text).second) PrintDiagnostic("{}\n", text);
  };
  for (const json::value& shard : get_list("unreachable_shards")) {
    warn(fmt::format("No controller of shard {} answers, so its events are missing.",
                     shard.as_int64()));
  }
  for (const json::value& gap : get_list("missing_batches")) {
    warn(fmt::format("Batches {} to {} of shard {} are lost, so their events are missing.",
                     gap.at("first").as_int64(), gap.at("last").as_int64(),
                     gap.at("shard").as_int64()));
  }
}

}  // namespace wavelength
