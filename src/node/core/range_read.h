#pragma once

#include <cstdint>

#include "base/units.h"

// What a relay and an origin exchange, independent of the wire format.
namespace wavelength {

// The largest read at byte_scale 1. It bounds how long one reply delays a more urgent one.
inline constexpr Bytes kMaxReadSize = 512_KiB;

// An origin that owes a reply on a connection sends something on it at least this often.
inline constexpr Duration kOriginKeepaliveInterval = 150ms;

// Chosen by the relay and unique among its reads. A keepalive has kKeepaliveReadId.
using ReadId = uint64_t;
inline constexpr ReadId kKeepaliveReadId = 0;

// A request for bytes of one rendition. A default-constructed one requests a keepalive.
struct RangeRead {
  ReadId id = kKeepaliveReadId;
  uint64_t title_version = 0;
  uint32_t rendition = 0;
  Bytes offset;
  Bytes size;
  Duration time_to_deadline{};  // Until the viewer stalls without the first byte; may be negative.
};

// A keepalive request whose offset names a read that the origin need not answer any more.
inline RangeRead MakeReadCancellation(ReadId id) {
  return {.offset = Bytes(static_cast<int64_t>(id))};
}

// kKeepaliveReadId if `read` is no cancellation.
inline ReadId GetCancelledReadId(const RangeRead& read) {
  return read.id == kKeepaliveReadId ? static_cast<ReadId>(read.offset.count()) : kKeepaliveReadId;
}

enum class ReadStatus : uint32_t {
  kOk,           // The reply carries the whole range.
  kUnavailable,  // The origin lacks the title, rendition or range. The reply has no payload.
};

}  // namespace wavelength
