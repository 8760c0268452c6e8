#include "catalog/track_labels.h"

#include <unicode/locid.h>

#include <algorithm>

namespace wavelength {
namespace {

// Without the first subtag that BCP 47 does not permit, and those after it.
icu::Locale ParseLanguage(std::string tag) {
  while (true) {
    UErrorCode status = U_ZERO_ERROR;
    icu::Locale locale = icu::Locale::forLanguageTag(tag, status);
    locale.canonicalize(status);
    if (U_SUCCESS(status)) return locale;
    const size_t hyphen_offset = tag.rfind('-');
    if (hyphen_offset == std::string::npos) return icu::Locale::getRoot();
    tag.resize(hyphen_offset);
  }
}

}  // namespace

std::vector<TrackLabel> MakeTrackLabels(std::span<const std::string> tags) {
  std::vector<TrackLabel> labels;
  for (const std::string& text : tags) {
    const AudioTrackTag tag = AudioTrackTag::Parse(text);
    const icu::Locale locale = ParseLanguage(tag.language);
    std::string name;
    icu::UnicodeString display_name;
    if (*locale.getLanguage() != '\0')
      locale.getDisplayName(locale, display_name).toUTF8String(name);
    if (name.empty()) name = "Undetermined";
    if (tag.role.name != kMainAudio.name) name += fmt::format(" ({})", tag.role.name);
    std::ranges::replace(name, '_', ' ');
    UErrorCode status = U_ZERO_ERROR;
    TrackLabel label{locale.toLanguageTag<std::string>(status), name, tag.role};
    if (U_FAILURE(status)) label.language = "und";
    for (int number = 2; std::ranges::count(labels, label.name, &TrackLabel::name) > 0; ++number) {
      label.name = fmt::format("{} {}", name, number);
    }
    labels.push_back(std::move(label));
  }
  return labels;
}

}  // namespace wavelength
