#pragma once

namespace wavelength {

// Starts a thread that keeps the allocator's free memory in proportion to the allocated size
// (journal/soak.md). Does nothing in a sanitizer build.
void StartHeapTrimming();

// Backs a large heap with transparent huge pages (journal/core-thread-memory.md), and calls
// StartHeapTrimming. Call it at most once. Does nothing in a sanitizer build.
void ConfigureControllerHeap();

}  // namespace wavelength
