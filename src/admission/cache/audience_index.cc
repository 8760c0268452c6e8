#include "admission/cache/audience_index.h"

namespace wavelength {

void AudienceIndex::CountReservation(const PlannedStream& stream, int sign) {
  const Reservation& reservation = stream.reservation;
  if (reservation.is_cache_fill() || reservation.state == pb::STREAM_ENDED ||
      reservation.state == pb::STREAM_PARKED) {
    return;
  }
  const Key key{stream.title_version(), stream.region->index};
  Audience& audience = audiences_[key];
  if (audience.viewer_count == 0) audience = {stream.title, stream.region};
  audience.rendition_counts.resize(stream.ladder.size());
  audience.rendition_counts[stream.demanded_rendition] += sign;
  const LedgerTime bin_start =
      Cohort::FromClockOrigin(reservation.GetClockOriginAt(reservation.planned_at),
                              Audience::kBinDuration)
          .start_time;
  const std::pair bin(bin_start, stream.demanded_rendition);
  audience.viewer_counts[bin] += sign;
  if (audience.viewer_counts[bin] == 0) audience.viewer_counts.erase(bin);
  audience.viewer_count += sign;
  if (sign > 0 && audience.viewer_count == kMinViewerCount) large_keys_.insert(key);
  if (sign < 0 && audience.viewer_count == kMinViewerCount - 1) large_keys_.erase(key);
  if (audience.viewer_count == 0) audiences_.erase(key);
}

const Audience* AudienceIndex::Find(Key key) const {
  const auto entry = audiences_.find(key);
  return entry == audiences_.end() ? nullptr : &entry->second;
}

}  // namespace wavelength
