#include "ingest/equivalent_names.h"

#include <algorithm>

#include "catalog/unicode_forms.h"

namespace wavelength {

std::vector<std::string> ListEquivalentNames(const std::string& name) {
  std::vector<std::string> names{name};
  for (const std::string& form : {NormalizeToNfc(name), NormalizeToNfd(name)}) {
    if (std::ranges::count(names, form) == 0) names.push_back(form);
  }
  return names;
}

std::filesystem::path ResolveEquivalentPath(std::filesystem::path directory,
                                            const std::filesystem::path& path) {
  for (const std::filesystem::path& component : path) {
    const std::vector<std::string> names = ListEquivalentNames(component);
    const auto name = std::ranges::find_if(names, [&](const std::string& candidate) {
      std::error_code ignored;
      return exists(directory / candidate, ignored);
    });
    directory /= name != names.end() ? *name : names.front();
  }
  return directory;
}

}  // namespace wavelength
