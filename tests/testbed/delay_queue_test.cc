#include "testbed/network/delay_queue.h"

#include <gtest/gtest.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <cstring>

namespace wavelength {
namespace {

constexpr size_t kSegmentSize = 1000;
constexpr size_t kIpOffset = sizeof(OffloadHeader);
constexpr size_t kTcpOffset = kIpOffset + sizeof(iphdr);
constexpr size_t kPayloadOffset = kTcpOffset + sizeof(tcphdr);

uint16_t SumIpHeader(const OffloadPacket& packet) {
  uint32_t sum = 0;
  for (size_t offset = kIpOffset; offset < kTcpOffset; offset += 2) {
    uint16_t word = 0;
    std::memcpy(&word, &packet[offset], sizeof(word));
    sum += word;
  }
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

// The sequence number is 0, and each payload byte is the index of its segment.
OffloadPacket MakePacket(size_t segment_count, uint16_t port = 0) {
  OffloadPacket packet(kPayloadOffset);
  for (size_t index = 0; index < segment_count; ++index) {
    packet.insert(packet.end(), kSegmentSize, index);
  }
  const OffloadHeader offload{.segmentation_type = 1, .segment_size = kSegmentSize};
  iphdr ip{
      .ihl = 5, .version = 4, .tot_len = htons(packet.size() - kIpOffset), .protocol = IPPROTO_TCP};
  tcphdr tcp{};
  tcp.doff = 5;
  tcp.dest = port;
  std::memcpy(packet.data(), &offload, sizeof(offload));
  std::memcpy(&packet[kIpOffset], &ip, sizeof(ip));
  std::memcpy(&packet[kTcpOffset], &tcp, sizeof(tcp));
  ip.check = ~SumIpHeader(packet);
  std::memcpy(&packet[kIpOffset], &ip, sizeof(ip));
  return packet;
}

TEST(DelayQueueTest, ReleasesAPacketUnchangedAfterTheDelay) {
  DelayQueue queue(30ms, 0, 1);
  queue.AddPacket(MakePacket(4), Instant(1s));
  EXPECT_FALSE(queue.TakeDuePacket(Instant(1029ms)));
  EXPECT_EQ(queue.TakeDuePacket(Instant(1030ms)), MakePacket(4));
  EXPECT_EQ(queue.GetNextDueTime(), Instant::max());
}

TEST(DelayQueueTest, ShapesEachConnectionByItselfAndDropsWhatExceedsItsQueue) {
  constexpr Rate kRate = 1054_B / 10ms;  // A segment with its headers.
  DelayQueue queue(30ms, 0, 1);
  queue.AddPacket(MakePacket(40, /*port=*/1), Instant(), kRate);
  queue.AddPacket(MakePacket(2, /*port=*/2), Instant(), kRate);
  const auto count_due_segments = [&](Duration time) {
    size_t count = 0;
    while (const auto packet = queue.TakeDuePacket(Instant(time))) count += CountSegments(*packet);
    return count;
  };
  EXPECT_EQ(count_due_segments(39ms), 0);
  EXPECT_EQ(count_due_segments(51ms), 4);
  EXPECT_NEAR(count_due_segments(1s), 9, 1);
}

TEST(DelayQueueTest, LosesSingleSegmentsOfAnOffloadedPacket) {
  constexpr int kPacketCount = 250;
  constexpr int kSegmentCount = 40;
  DelayQueue queue(0s, 0.1, 1);
  for (int index = 0; index < kPacketCount; ++index) queue.AddPacket(MakePacket(kSegmentCount), {});
  size_t delivered_count = 0;
  while (const std::optional<OffloadPacket> packet = queue.TakeDuePacket({})) {
    tcphdr tcp{};
    std::memcpy(&tcp, &(*packet)[kTcpOffset], sizeof(tcp));
    ASSERT_EQ(ntohl(tcp.seq), (*packet)[kPayloadOffset] * kSegmentSize);
    ASSERT_EQ(packet->size(), kPayloadOffset + CountSegments(*packet) * kSegmentSize);
    ASSERT_EQ(SumIpHeader(*packet), 0xffff);
    delivered_count += CountSegments(*packet);
  }
  EXPECT_NEAR(delivered_count, 0.9 * kPacketCount * kSegmentCount, 120);
}

}  // namespace
}  // namespace wavelength
