#pragma once

#include "controller/core/change_pipeline.h"

namespace wavelength {

// Ends the stream of `call` if the call needs a path that this shard cannot give it, because its
// region has moved to another shard. The call then gets a final error, not a transient one.
void EndStreamOfMovedRegion(const StreamCall& call, LeaderContext& context,
                            ChangePipeline& changes);

}  // namespace wavelength
