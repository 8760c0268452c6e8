#pragma once

#include <optional>
#include <span>

#include "smoothing/guard_time.h"
#include "smoothing/hop_schedule.h"
#include "smoothing/splice.h"

// Joins: the way from any position of a stream to a stored schedule. Each prefix is a taut string,
// so no other prefix within the same bounds has a lower peak rate. The functions are pure and
// deterministic, and read only keyframe tables and stored schedules.
namespace wavelength {

inline constexpr Duration kDefaultStartupDelay = 800ms;
inline constexpr Duration kDefaultOriginLead = 500ms;

// Spends buffered video to lower the rate at the start of a prefix.
struct SendDeferral {
  Duration duration{};
  Rate rate;  // Exceeded only as far as the initial guard time requires.
};

//                      splices            clock              is_clock_running  sent_offset
//   start, seek        one                the keyframe time  false             0
//   resume, stall      the playback's     the playout time   false             the client's
//   failover           the playback's     the stream clock   true              the client's
//   rendition switch   those and one more the stream clock   true              the relay's
struct SendJoinRequest {
  // Not empty, and ascending. The last one names the rendition to join. Splices that have been
  // played completely may be omitted.
  std::span<const StreamSplice> splices;
  Duration clock{};
  bool is_clock_running = false;
  Bytes sent_offset;

  Bytes client_buffer_size;
  // The schedule to join, of the last splice's rendition. By default, the largest that fits.
  std::optional<size_t> schedule_index;

  // For a stopped clock: the delay with an empty buffer. It falls to zero with 1 s buffered.
  Duration startup_delay = kDefaultStartupDelay;
  // For a slow or lossy path: added to startup_delay, to the 1 s above, to kMinGuardTime and to
  // kFirstFrameGuardTime. The stored schedule's own guard time is not raised.
  Duration guard_margin{};
  // For a stopped clock: lengthens the delay as far as needed to keep the prefix within this rate.
  // That always succeeds at or above the schedule's curve_rate(), if no switch is ahead. In other
  // cases the prefix can exceed the rate, and the caller checks it.
  std::optional<Rate> max_rate;
  // The guard time that the prefix builds up, or spends down to. A lower value, kMinGuardTime at
  // the least, gives a lower rate at first: for a failover or a switch on a full link.
  Duration target_guard_time = kFullGuardTime;
  // If set, the frames before the last splice keep at most this guard time, and it is rebuilt from
  // there. So the rate of a downgrade falls at once, and buffered video lasts until the keyframe.
  std::optional<Duration> guard_time_before_switch;
  // For a running clock. The guard time is rebuilt only some time after the deferral.
  SendDeferral deferral;
  // If set, the prefix buffers little more than kFullGuardTime or what the client already holds.
  // That raises its own peak rate, but lowers the sum of many streams that join at the same time.
  bool limits_prefetch = false;
};

struct SendJoin {
  HopSchedule schedule;      // The stream clock starts at schedule.prefix.front().time.
  Duration startup_delay{};  // From then until playout continues. Zero for a running clock.
  InitialGuard initial_guard;
};

// Plans the hop from the relay to the client. A client that receives exactly this schedule neither
// underflows nor overflows. The result is empty if that cannot be guaranteed:
//   - the buffer is smaller than the rendition's min_buffer_size();
//   - the clock is running and the buffer may be empty (plan for a stopped clock instead); or
//   - the buffer may be too small for the frames before a switch (try again later).
std::optional<SendJoin> JoinSendSchedule(RenditionLadder ladder, const SendJoinRequest& request);

// Plans the hop from the origin to the relay, which starts at the same time as `send`, is never
// behind it, and gains `lead` on it at 0.1 s a second. `stored` is a schedule of the same rendition
// with at least the buffer size of send.stored; the relay holds the difference. `fetched_offset` is
// the end of the valid bytes that the relay holds; pass 0 for an empty relay. With send.stored and
// no lead, an empty relay fetches exactly what it sends.
//
// The lead grows only as fast as `max_rate` permits, so the result is within any max_rate of at
// least send.ComputeMaxRate().
HopSchedule JoinFetchSchedule(const HopSchedule& send, const StoredSchedule& stored,
                              Bytes fetched_offset, Duration lead = kDefaultOriginLead,
                              std::optional<Rate> max_rate = std::nullopt);

// An upper bound of fetch(t) - send(t - retention) for JoinFetchSchedule with these arguments,
// where `retention` is how long the relay may keep a byte after its scheduled send time.
Bytes ComputeRelayBufferSize(const HopSchedule& send, const StoredSchedule& stored,
                             Bytes fetched_offset, Duration lead, Duration retention);

}  // namespace wavelength
