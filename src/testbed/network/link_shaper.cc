#include "testbed/network/link_shaper.h"

#include <fmt/format.h>

#include <algorithm>

namespace wavelength {
namespace {

// A longer burst would let a 50 ms probe overestimate the link.
constexpr Duration kBurstTime = 2ms;
constexpr Bytes kMinBurstSize = 3028_B;  // Two Ethernet frames.
constexpr Duration kQueueTime = 50ms;
constexpr Bytes kMinQueueSize = 128_KiB;  // Two segmentation-offload packets.

// Class 1:1 holds the link's packets, and has the link's rate and a short burst. Its parent 1:2
// lends it the tokens that neither it nor the filler in 1:3 has used.
std::string FormatRateCommands(std::string_view verb, std::string_view device, Rate rate,
                               bool has_filler) {
  constexpr int kMaxCatchUpMultiple = 100;
  rate = std::max(rate, 1_kbps);
  const Bytes burst = std::max(rate * kBurstTime, kMinBurstSize);
  const Bytes total_burst = has_filler ? std::max(rate * kQueueTime, burst) : burst;
  return fmt::format(
      "class {0} dev {1} parent 1: classid 1:2 htb rate {2}bit burst {4} cburst {4} quantum 65536\n"
      "class {0} dev {1} parent 1:2 classid 1:1 htb rate {2}bit burst {3} ceil {5}bit cburst {4} "
      "quantum 65536\n",
      verb, device, rate.count(), burst.count(), total_burst.count(),
      rate.count() * (has_filler ? kMaxCatchUpMultiple : 1));
}

std::string FormatClassCreation(std::string_view device, Rate rate) {
  return FormatRateCommands("add", device, rate, /*has_filler=*/false) +
         fmt::format(
             "class add dev {0} parent 1:2 classid 1:3 htb rate 8bit burst 1 ceil 1tbit cburst 1gb "
             "prio 7 quantum 65536\n"
             "qdisc add dev {0} parent 1:3 bfifo limit 1gb\n"
             "filter add dev {0} parent 1: protocol ip prio 1 u32 match ip dst {1} flowid 1:3\n",
             device, kFillerAddress);
}

Bytes ComputeQueueSize(Rate rate) { return std::clamp(rate * kQueueTime, kMinQueueSize, 1_GiB); }

// Class 1:0 is htb's unshaped queue.
std::string FormatBypassFilter(std::string_view device, std::string_view selector) {
  return fmt::format("filter add dev {} parent 1: protocol ip prio 1 u32 match {} flowid 1:0\n",
                     device, selector);
}

}  // namespace

Bytes ComputeMaxPacketSize(Rate rate) { return std::clamp(rate * kBurstTime, 8_KiB, 64_KiB); }

// The tbf limits no rate. It is the one queue that segments the packets above its burst size.
std::string FormatShaperCreation(std::string_view device, Rate rate) {
  constexpr Bytes kSegmentHeaderAllowance = 4_KiB;
  return fmt::format(
      "qdisc add dev {0} root handle 1: htb default 1\n"
      "{1}"
      "qdisc add dev {0} parent 1:1 tbf rate 1tbit burst {2} limit {3}\n",
      device, FormatClassCreation(device, rate),
      (ComputeMaxPacketSize(rate) + kSegmentHeaderAllowance).count(),
      ComputeQueueSize(rate).count());
}

std::string FormatMediaShaperCreation(std::string_view device, std::string_view selector,
                                      Rate rate) {
  std::string script = fmt::format(
      "qdisc add dev {0} root handle 1: htb direct_qlen 100000\n"
      "{1}"
      "qdisc add dev {0} parent 1:1 bfifo limit {2}\n"
      "filter add dev {0} parent 1: protocol ip prio 2 u32 match {3} flowid 1:1\n",
      device, FormatClassCreation(device, rate), ComputeQueueSize(rate).count(), selector);
  // Offset 2 holds the packet's length, and offset 32 the TCP header's, which is 8 words without
  // selective acknowledgements.
  for (const int word_count : {8, 11, 13, 15}) {
    script += FormatBypassFilter(device, fmt::format("u16 {} 0xffff at 2 match u8 {} 0xf0 at 32",
                                                     20 + 4 * word_count, word_count << 4));
  }
  return script;
}

std::string FormatRequestBypass(std::string_view device, std::string_view selector) {
  return FormatBypassFilter(device, fmt::format("u16 0 0xff80 at 2 match {}", selector));
}

std::string FormatShaperChange(std::string_view device, Rate rate, bool has_filler) {
  return FormatRateCommands("change", device, rate, has_filler);
}

}  // namespace wavelength
