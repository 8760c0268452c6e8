#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace wavelength {

struct SourcePacket {
  Duration time{};  // In the container's timestamps.
  Duration duration{};
  std::string_view data;  // Valid during the visit.
};

// Passes the packets of one stream to `visit_packet`, in decode order. Needs their size in
// `scratch_directory`.
Status ReadPackets(const std::filesystem::path& path, std::optional<Bytes> probe_size,
                   int stream_index, const std::filesystem::path& scratch_directory,
                   const std::function<void(const SourcePacket&)>& visit_packet);

}  // namespace wavelength
