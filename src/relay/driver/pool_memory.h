#pragma once

#include <sys/uio.h>

#include <boost/container/static_vector.hpp>
#include <memory>

#include "base/huge_page_mapping.h"
#include "base/result.h"
#include "relay/core/stream_buffer.h"

namespace wavelength {

// Holds the blocks of the largest transfer, and its framing.
using TransferIovecs = boost::container::static_vector<iovec, 64>;

// The memory behind a BlockAllocator. A page becomes resident shortly before its first use.
class PoolMemory {
 public:
  static Result<PoolMemory> Map(Bytes size, Bytes preallocated_size);

  // `range` must not exceed RelayResources::max_write_size().
  void AppendIovecs(BufferRange range, TransferIovecs& iovecs) const;

 private:
  std::shared_ptr<HugePageMapping> mapping_;
};

}  // namespace wavelength
