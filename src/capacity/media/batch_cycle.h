#pragma once

#include "base/units.h"

// The time grid of the measurement. It starts at ledger time 0. Nodes that disagree about that time
// prove less with their media, and so pad more.
namespace wavelength {

// Routine media leaves in one batch for each cycle. The cycle is the shortest step interval of a
// stream with ample guard time, so a batch adds no step.
inline constexpr Duration kBatchCycle = 240ms;

// The interval in which delivered bytes are counted. A proof needs three slots.
inline constexpr Duration kSlotTime = 20ms;
inline constexpr int kSlotsPerCycle = kBatchCycle / kSlotTime;

// A path without a queue gets a timestamp in one of this many slots. A queue that begins in between
// is found up to 40 ms later.
inline constexpr int kQuietSlotCount = 3;

// The interval of padding, and of timestamps while a drop is being measured. It is the longest
// queue that one order of padding can cause.
inline constexpr Duration kPaddingInterval = 5ms;

// A relay gets no padding while this much waits for its ingress, as when it is the last survivor of
// an origin's peers. The link stays busy for the two slots until a timestamp shows that queue.
inline constexpr Duration kMaxPaddingBacklog = 2 * kSlotTime;

// A shorter delay can come from one offloaded packet, which takes 2 ms of a slow link.
inline constexpr Duration kMinQueueDelay = 3ms;

}  // namespace wavelength
