#pragma once

#include <sys/uio.h>

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstddef>
#include <memory>
#include <span>

#include "base/result.h"
#include "base/units.h"
#include "media/synthetic_frame.h"
#include "media/synthetic_recipe.h"

namespace wavelength {

// The argument of one writev(2) or sendmsg(2). Its iovecs point into `headers` and into the
// memory of sources, so the list must stay unchanged until the kernel has copied the bytes. The
// caller may append iovecs of its own.
struct GatherList {
  static constexpr size_t kMaxIovecCount = 1024;  // IOV_MAX.

  GatherList() = default;
  GatherList(const GatherList&) = delete;

  void Clear() {
    iovecs.clear();
    headers.clear();
  }

  boost::container::static_vector<iovec, kMaxIovecCount> iovecs;
  boost::container::static_vector<SyntheticFrameHeader, kMaxIovecCount> headers;
};

// Bytes of one rendition, in memory or computed. Immutable and thread-safe. Ranges must lie within
// size().
class MediaSource {
 public:
  virtual ~MediaSource() = default;

  virtual Bytes size() const = 0;

  // Appends as much of the range to `list` as fits, without copying payload, and returns the size
  // appended.
  virtual Bytes Gather(Bytes offset, Bytes size, GatherList& list) const = 0;

  // Fills `destination` with the bytes from `offset`.
  Status Read(Bytes offset, std::span<std::byte> destination) const;
};

// Takes constant time and about 150 bytes, so synthetic sources need no cache. The memory behind
// recipe.trace must outlive the source; the recipe itself need not.
std::unique_ptr<MediaSource> MakeSyntheticSource(const SyntheticRecipe& recipe,
                                                 uint64_t title_version, int rendition);

}  // namespace wavelength
