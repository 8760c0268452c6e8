#include "cli/takedown_warning.h"

#include "base/quoted_text.h"
#include "base/standard_streams.h"
#include "catalog/unicode_forms.h"

namespace wavelength {

void WarnOfTakedowns(const ClusterAccess& cluster, const std::set<std::string>& title_ids) {
  if (title_ids.empty()) return;
  const auto status = ClusterClient(cluster).FetchJson({.target = "/v1/resources"});
  if (!status) {
    PrintDiagnostic("warning: cannot check for takedowns: {}\n", status.error().message);
    return;
  }
  for (const boost::json::value& setting : status->at("settings").as_array()) {
    const std::string id(setting.at("target").as_string());
    if (setting.at("kind") != "takedown" || !title_ids.contains(NormalizeToNfc(id))) continue;
    PrintDiagnostic("warning: title {} is taken down, and plays only after `takedown --undo`\n",
                    QuoteText(id));
  }
}

}  // namespace wavelength
