// The real origin with one worker, serving a file that is in the page cache and then one that is
// not. One connection reads the whole file as many streams, and another times a cached read.
#include <fcntl.h>
#include <poll.h>

#include <cstring>
#include <ctime>

#include "base/check.h"
#include "base/file.h"
#include "net/node_settings.h"
#include "origin/driver/origin_server.h"
#include "tests/origin/fake_origin_titles.h"

namespace wavelength {
namespace {

constexpr Bytes kFileSize = 4_GiB;
constexpr Bytes kReadSize = 256_KiB;
constexpr int kStreamCount = 64;
constexpr int kRoundCount = 3;
constexpr uint16_t kFirstPort = 18'100;

// Each read of the file begins with its offset.
void WriteMedia(const std::filesystem::path& path, Bytes size) {
  const FileDescriptor file = OpenFile(path, O_WRONLY | O_CREAT).value();
  std::string block(kReadSize.count(), 'x');
  for (int64_t offset = 0; offset < size.count(); offset += kReadSize.count()) {
    std::memcpy(block.data(), &offset, sizeof(offset));
    WL_CHECK(write(file.get(), block.data(), block.size()) == std::ssize(block));
  }
  WL_CHECK(fdatasync(file.get()) == 0);
}

class ReadClient {
 public:
  explicit ReadClient(const ClusterConfig& cluster) {
    const OriginConfig& origin = cluster.origins.front();
    socket_ = RunBlocking(ConnectToOrigin(origin.FormatAddress(origin.data_port),
                                          LoadNodeCredentials(cluster).value(), "relay-0", "", ""))
                  .value();
  }

  // The ID of a read is its offset plus 1.
  void SendRead(uint32_t rendition, Bytes offset, Duration time_to_deadline) {
    const ReadRequestFrame frame =
        ReadRequestFrame::Encode({static_cast<ReadId>(offset.count() + 1), 1, rendition, offset,
                                  kReadSize, time_to_deadline});
    WL_CHECK(socket_.Write({reinterpret_cast<const char*>(&frame), sizeof(frame)}).size ==
             sizeof(frame));
  }

  // Returns the read's offset. Repeats a read of rendition 0 that the origin refuses.
  Bytes ReceiveReply() {
    ReadReplyFrame frame{};
    while (frame.size == 0) {
      ReceiveBytes({reinterpret_cast<char*>(&frame), sizeof(frame)});
      if (frame.status == ReadStatus::kOk) continue;
      ++refusal_count;
      SendRead(0, 1_B * (frame.id - 1), 0s);
    }
    ReceiveBytes(payload_);
    uint64_t offset = 0;
    std::memcpy(&offset, payload_.data(), sizeof(offset));
    WL_CHECK(offset + 1 == frame.id);
    return 1_B * offset;
  }

  int refusal_count = 0;

 private:
  void ReceiveBytes(std::span<char> buffer) {
    while (!buffer.empty()) {
      const IoResult result = socket_.Read(buffer);
      WL_CHECK(!IsConnectionLost(result.status));
      pollfd request{.fd = socket_.descriptor(), .events = POLLIN};
      if (result.size == 0) poll(&request, 1, -1);
      buffer = buffer.subspan(result.size);
    }
  }

  StreamSocket socket_;
  std::string payload_ = std::string(kReadSize.count(), '\0');
};

Duration ReadCpuTime(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return 1s * time.tv_sec + Duration(time.tv_nsec / 1000);
}

void MeasureOrigin(const ClusterConfig& cluster, std::string_view label) {
  std::vector<Duration> latencies;
  std::jthread timing_thread([&](const std::stop_token& stop) {
    for (ReadClient client(cluster); !stop.stop_requested(); std::this_thread::sleep_for(5ms)) {
      const Instant start_time = ReadClock();
      client.SendRead(1, 0_B, 0s);
      client.ReceiveReply();
      latencies.push_back(ReadClock() - start_time);
    }
  });
  const auto read_origin_cpu_time = [] {
    return ReadCpuTime(CLOCK_PROCESS_CPUTIME_ID) - ReadCpuTime(CLOCK_THREAD_CPUTIME_ID);
  };
  ReadClient client(cluster);
  const Instant start_time = ReadClock();
  const Duration start_cpu_time = read_origin_cpu_time();
  const Bytes stream_size = kFileSize / kStreamCount;
  for (int index = 0; index < kStreamCount; ++index) client.SendRead(0, stream_size * index, 2s);
  for (Bytes size; size < kFileSize; size += kReadSize) {
    const Bytes end = client.ReceiveReply() + kReadSize;
    if (end.count() % stream_size.count() != 0) client.SendRead(0, end, 2s);
  }
  const Rate rate = kFileSize / (ReadClock() - start_time);
  const Duration cpu_time = read_origin_cpu_time() - start_cpu_time;
  timing_thread = {};
  std::ranges::sort(latencies);
  const auto get_milliseconds = [&](size_t percent) {
    return ToSeconds(latencies[(latencies.size() - 1) * percent / 100]) * 1000;
  };
  fmt::print(
      "{:9} {:5.2f} Gb/s  {:.2f} CPU s/GB  {} refusals  cached read: p50 {:.1f} ms, "
      "p99 {:.1f} ms, max {:.1f} ms\n",
      label, rate / 1_Gbps, ToSeconds(cpu_time) / (kFileSize / 1'000'000'000_B),
      client.refusal_count, get_milliseconds(50), get_milliseconds(99), get_milliseconds(100));
}

// The limit: 32 threads read the file with O_DIRECT, 2 MiB at a time.
void MeasureDisk(const std::filesystem::path& path) {
  constexpr int kThreadCount = 32;
  const FileDescriptor file = OpenFile(path, O_RDONLY | O_DIRECT).value();
  const Instant start_time = ReadClock();
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&file, index] {
      struct alignas(4096) Block : std::array<char, (2_MiB).count()> {};
      const auto block = std::make_unique<Block>();
      const int64_t size = kFileSize.count() / kThreadCount;
      for (int64_t offset = size * index; offset < size * (index + 1); offset += sizeof(Block))
        WL_CHECK(pread(file.get(), block->data(), sizeof(Block), offset) == sizeof(Block));
    });
  }
  threads.clear();
  fmt::print("{:9} {:5.2f} Gb/s\n", "O_DIRECT", kFileSize / (ReadClock() - start_time) / 1_Gbps);
}

void RunBenchmark() {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  const std::filesystem::path path = directory.path() / GetRenditionFileName(0);
  WriteMedia(path, kFileSize);
  WriteMedia(directory.path() / GetRenditionFileName(1), kReadSize);
  ClusterConfig cluster{.secret_file = directory.path() / "secret"};
  cluster.measure_capacity = false;
  WriteFileAtomically(cluster.secret_file, "the secret of the benchmark").value();
  OriginConfig& origin = cluster.origins.emplace_back();
  origin.name = "origin-0";
  origin.http_port = kFirstPort;
  origin.probe_port = kFirstPort + 1;
  origin.data_port = kFirstPort + 2;
  origin.egress = 40_Gbps;
  const auto server = OriginServer::StartWithTitles(
                          cluster, origin, std::make_unique<FakeOriginTitles>(directory.path()))
                          .value();
  for (int round = 0; round < kRoundCount; ++round) {
    MeasureDisk(path);
    WL_CHECK(posix_fadvise(OpenFile(path, O_RDONLY).value().get(), 0, 0, POSIX_FADV_DONTNEED) == 0);
    MeasureOrigin(cluster, "uncached");
    MeasureOrigin(cluster, "cached");
  }
}

}  // namespace
}  // namespace wavelength

int main() { wavelength::RunBenchmark(); }
