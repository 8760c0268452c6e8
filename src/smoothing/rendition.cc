#include "smoothing/rendition.h"

#include <algorithm>

namespace wavelength {

std::optional<size_t> Rendition::FindScheduleIndex(Bytes buffer_size) const {
  const auto larger =
      std::ranges::upper_bound(schedules_, buffer_size, {}, &StoredSchedule::buffer_size);
  if (larger == schedules_.begin()) return std::nullopt;
  return larger - schedules_.begin() - 1;
}

}  // namespace wavelength
