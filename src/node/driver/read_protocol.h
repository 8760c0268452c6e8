#pragma once

#include <bit>
#include <cstdint>
#include <string>

#include "net/authentication.h"
#include "node/core/range_read.h"

// The wire format between a relay and an origin; docs/data-plane.md describes it.
namespace wavelength {

static_assert(std::endian::native == std::endian::little, "frames are sent as they are in memory");

struct ReadRequestFrame {
  static ReadRequestFrame Encode(const RangeRead& read);
  RangeRead Decode() const;

  uint64_t id;
  uint64_t title_version;
  int64_t offset;
  int32_t time_to_deadline_ms;
  uint32_t size;
  uint32_t rendition;
  uint32_t ingress_kbps;  // At which the relay paces its reads. 0 if it is unknown.
};
static_assert(sizeof(ReadRequestFrame) == 40);

// `size` bytes of payload follow it.
struct ReadReplyFrame {
  uint64_t id;
  uint32_t size;
  ReadStatus status;
};
static_assert(sizeof(ReadReplyFrame) == 16);

struct ReadConnection {
  StreamSocket socket;
  std::string relay_name;
  std::string region;
  std::string read_token;
};

// The relay's side: connects, authenticates and sends the preamble.
Task<Result<StreamSocket>> ConnectToOrigin(std::string address, NodeCredentials credentials,
                                           std::string relay_name, std::string region,
                                           std::string read_token);

// The origin's side: reads the preamble from an authenticated socket.
Task<Result<ReadConnection>> AcceptRelay(StreamSocket stream);

}  // namespace wavelength
