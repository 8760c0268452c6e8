#pragma once

namespace wavelength {

// Asks the kernel to back the heap's future growth with transparent huge pages; see
// journal/control-plane-speed.md. Call it at most once. Does nothing in a sanitizer build.
void EnableHugePageHeap();

}  // namespace wavelength
