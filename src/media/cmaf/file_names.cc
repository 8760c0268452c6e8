#include "media/cmaf/file_names.h"

#include <fmt/format.h>

#include "base/number_text.h"

namespace wavelength {

std::optional<CmafTrackName> CmafTrackName::Parse(std::string_view text) {
  const size_t digit_offset = text.find_last_not_of("0123456789") + 1;
  const uint32_t index = ParseNumber<uint32_t>(text.substr(digit_offset)).value_or(0);
  for (const TrackKind kind : {TrackKind::kVideo, TrackKind::kAudio, TrackKind::kText}) {
    const CmafTrackName name{kind, index};
    if (name.Format() == text) return name;
  }
  return std::nullopt;
}

std::string CmafTrackName::Format() const {
  if (kind == TrackKind::kVideo) return "video";
  return fmt::format("{}{}", kind == TrackKind::kAudio ? "audio" : "text", index);
}

std::optional<CmafSegmentPrefix> CmafSegmentPrefix::Parse(std::string_view text) {
  const size_t hyphen_offset = text.find('-');
  if (!text.ends_with('-') || hyphen_offset + 1 == text.size()) return std::nullopt;
  const auto track = CmafTrackName::Parse(text.substr(0, hyphen_offset));
  const auto ticks =
      ParseNumber<uint32_t>(text.substr(hyphen_offset + 1, text.size() - hyphen_offset - 2));
  if (!track || track->kind == TrackKind::kText || !ticks) return std::nullopt;
  const CmafSegmentPrefix prefix{*track, TsTicks(*ticks)};
  return prefix.Format() == text ? std::optional(prefix) : std::nullopt;
}

std::string CmafSegmentPrefix::Format() const {
  return fmt::format("{}-{}-", track.Format(), time_offset.count());
}

}  // namespace wavelength
