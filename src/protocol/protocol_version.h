#pragma once

namespace wavelength {

// The version of everything that nodes send each other: commands and reports, range reads and
// probes. Both ends of a connection state it (see net/authentication.h), and refuse any other.
// A release raises it if its nodes cannot work with those of the previous one. Release 0.3.0 and
// earlier ones have version 1.
inline constexpr int kProtocolVersion = 2;

}  // namespace wavelength
