#pragma once

#include <map>
#include <vector>

#include "simulation/model/message.h"

namespace wavelength {

// Tracks which media each byte of a relay's pool holds, so that a viewer gets what was really read
// into the pool and not what the core believes to be there.
class PoolModel {
 public:
  void Store(const BufferRange& destination, const RangeRead& read);
  // Consecutive bytes of one rendition are one element. Bytes never stored have title_version 0.
  std::vector<MediaDataMessage> Load(const BufferRange& range) const;

 private:
  struct Content {
    uint64_t title_version = 0;
    uint32_t rendition = 0;
    Bytes source_shift;  // The source offset minus the pool offset.
  };

  // Each entry holds from its pool offset to the next one's.
  std::map<Bytes, Content> contents_{{0_B, {}}};
};

}  // namespace wavelength
