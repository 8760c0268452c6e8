#pragma once

namespace wavelength {

// The HTTP response fields that one role writes and another reads; see docs/api.md.

// The public URL of the leader, on the response to a forwarded request.
inline constexpr const char* kLeaderHeader = "Wavelength-Leader";

// Marks the success of a revocation whose name no shard knows.
inline constexpr const char* kUnknownTargetHeader = "Wavelength-Unknown-Target";

// The name of the relay that serves the stream.
inline constexpr const char* kRelayHeader = "Wavelength-Relay";

// The base URL of the relay that would serve the stream after a failure of its relay.
inline constexpr const char* kBackupRelayUrlHeader = "Wavelength-Backup-Relay-Url";

// The version of the title that a master playlist plays, in 16 hexadecimal digits.
inline constexpr const char* kTitleVersionHeader = "Wavelength-Title-Version";

// The stream clock, in microseconds, when the relay received the media request.
inline constexpr const char* kStreamClockHeader = "Wavelength-Clock-Us";

// The offset up to which a client must have received the stream before it starts to play.
inline constexpr const char* kBurstEndOffsetHeader = "Wavelength-Burst-End-Offset";

// With this query parameter, a relay answers a call that locates the media on it with the media
// response. That response has the signed URL in Content-Location, and the next two fields.
inline constexpr const char* kWithMediaParameter = "with_media";

// A value of a call's Connection, which no proxy passes on: the relay may first send an interim
// response of about 13 KiB, whose acknowledgements double the congestion window for the media.
inline constexpr const char* kFillerOption = "wavelength-filler";

// The JSON reply of the call, unless it was a locate.
inline constexpr const char* kStreamHeader = "Wavelength-Stream";

// A value of Connection, which no proxy passes on: the relay ends this media response when a PATCH
// or a locate with kWithMediaParameter arrives on its connection, and then answers that.
inline constexpr const char* kPipeliningOption = "wavelength-pipelining";

// The time, in microseconds, from the arrival of the call until it became a media request.
inline constexpr const char* kCallTimeHeader = "Wavelength-Call-Time-Us";

}  // namespace wavelength
