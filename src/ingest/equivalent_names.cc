#include "ingest/equivalent_names.h"

#include <unicode/normalizer2.h>

#include <algorithm>
#include <array>

#include "base/check.h"

namespace wavelength {

std::vector<std::string> ListEquivalentNames(const std::string& name) {
  UErrorCode error = U_ZERO_ERROR;
  static const std::array kNormalizers{icu::Normalizer2::getNFCInstance(error),
                                       icu::Normalizer2::getNFDInstance(error)};
  std::vector<std::string> names{name};
  for (const icu::Normalizer2* normalizer : kNormalizers) {
    WL_CHECK(normalizer != nullptr);
    std::string form;
    icu::StringByteSink<std::string> sink(&form);
    normalizer->normalizeUTF8(0, name, sink, nullptr, error);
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
