#pragma once

#include <string>

#include "media/cmaf/ts_demuxer.h"
#include "protocol/http_message.h"
#include "replication/replica_file.h"

namespace wavelength {

inline constexpr const char* kMediaExcerptRoute = "/v1/replicas/{version}/{file}/excerpt";

// Asks an origin for the packets that `filter` selects from a range of a rendition.
struct MediaExcerptQuery {
  // The parts of the path are not read.
  static Result<MediaExcerptQuery> ParseTarget(std::string_view target);
  std::string FormatTarget() const;

  // May block on the disk.
  Result<std::string> ReadExcerpt(const VerifyingReader& reader) const;

  uint64_t version = 0;
  int rendition = 0;
  Bytes offset;
  Bytes size;
  TsExcerptFilter filter;
};

}  // namespace wavelength
