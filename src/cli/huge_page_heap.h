#pragma once

namespace wavelength {

// Backs the heap's future growth with transparent huge pages, which a thread populates in advance;
// see journal/core-thread-memory.md. Call it at most once. Does nothing in a sanitizer build, or
// if the process's address space is limited.
void EnableHugePageHeap();

}  // namespace wavelength
