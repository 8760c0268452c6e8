#pragma once

#include <filesystem>

#include "base/units.h"

namespace wavelength {

// The bytes of a range that are not in the page cache. `mapping` maps the file from its start, and
// contains the range.
Bytes CountUncachedBytes(char* mapping, Bytes offset, Bytes size);

// Starts to read a range into the page cache.
void RequestPages(int descriptor, Bytes offset, Bytes size);
// Blocks until a range that RequestPages has requested is in the page cache, or is unreadable.
void WaitForPages(int descriptor, Bytes offset, Bytes size);

enum class PageRetention { kKeep, kEvict };

// Blocks until the part of a range that a file has is in the page cache. Returns how much of it the
// disk has read, which is 0 if the file does not open. kEvict reads and evicts the range only if
// none of it is cached, so it displaces nothing that streams use.
Bytes LoadFileRange(const std::filesystem::path& path, Bytes offset, Bytes size,
                    PageRetention retention);

}  // namespace wavelength
