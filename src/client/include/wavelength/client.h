// The C interface of the Wavelength client library. See docs/client.md.
//
// Every function but wavelength_player_close may be called from several threads at once.
#ifndef WAVELENGTH_CLIENT_H
#define WAVELENGTH_CLIENT_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct WavelengthPlayer WavelengthPlayer;

typedef enum WavelengthResult {
  WAVELENGTH_OK = 0,
  WAVELENGTH_INVALID_ARGUMENT = 1,  // The same request would fail again.
  WAVELENGTH_NOT_FOUND = 2,         // The title or the stream does not exist.
  WAVELENGTH_UNAVAILABLE = 3,       // No capacity, or no controller; a later request may succeed.
} WavelengthResult;

// Only controller_urls and title are required; zero or NULL selects a member's default.
typedef struct WavelengthOptions {
  const char* const* controller_urls;
  size_t controller_url_count;
  const char* title;
  const char* region;        // Default: the controller derives it from the client's address.
  int64_t buffer_bytes;      // Default: 4 MiB.
  double position_s;         // Playback starts with a keyframe at or before it.
  int64_t max_rate_bps;      // The rate of the access link. Default: no limit.
  double max_wait_s;         // In the queue. Negative: do not queue. Default: the cluster's.
  const char* viewer;        // A reference for the operator's audit record.
  const char* viewer_token;  // For a cluster that requires signed viewer tokens.
  const char* ca_file;       // For https URLs. Default: the system's authorities.
} WavelengthOptions;

typedef struct WavelengthStatus {
  double position_s;
  double queue_wait_s;  // While the request is queued, the stated longest wait; otherwise 0.
  int64_t buffered_bytes;
  int rendition;  // 0 is the highest quality.
  int stall_count;
  int is_playing;
} WavelengthStatus;

// Optional. Blocks until a controller has listed the viewer's relays, for up to 2 s for each
// controller. Later players of this process with the same controller_urls and region then start on
// one connection to a relay. Without this call, only the first of them asks a controller. Reads
// only controller_urls, controller_url_count, region and ca_file.
WavelengthResult wavelength_prefetch_relays(const WavelengthOptions* options);

// Starts a thread and sends the play request, without waiting for the decision: a refusal is the
// result of wavelength_player_read. Keeps no pointer to `options`.
WavelengthResult wavelength_player_open(const WavelengthOptions* options,
                                        WavelengthPlayer** player);

// The same for the viewer's next title, which takes over the capacity of `previous` ahead of the
// queue. If it is admitted, the stream of `previous` ends; if it is refused, that stream continues.
// Call it while `previous` plays or within 3 s of its end, and close `previous` only after the
// first read of `*player`. `previous` may be NULL.
WavelengthResult wavelength_player_open_next(const WavelengthOptions* options,
                                             WavelengthPlayer* previous, WavelengthPlayer** player);

// Blocks until a frame is due for decoding, and copies up to `capacity` bytes of the stream. Sets
// `*size` to 0 at the end of the title and after wavelength_player_stop.
WavelengthResult wavelength_player_read(WavelengthPlayer* player, void* buffer, size_t capacity,
                                        size_t* size);

// These four return at once.
void wavelength_player_pause(WavelengthPlayer* player);
void wavelength_player_resume(WavelengthPlayer* player);
WavelengthResult wavelength_player_seek(WavelengthPlayer* player, double position_s);
void wavelength_player_stop(WavelengthPlayer* player);

WavelengthStatus wavelength_player_get_status(const WavelengthPlayer* player);

// Releases the stream and frees `player`, which may be NULL.
void wavelength_player_close(WavelengthPlayer* player);

// Describes the calling thread's latest failure. Valid until its next one.
const char* wavelength_get_error_message(void);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#endif  // WAVELENGTH_CLIENT_H
