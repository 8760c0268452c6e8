// Part of benchmarks/compare_nginx: viewers that play one file from random offsets and compare
// every byte with it. With --config it also acts as the controller of a Wavelength relay. Once all
// viewers are connected, it answers each line of standard input with the number of bytes verified
// so far.
#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <iostream>
#include <thread>

#include "base/file.h"
#include "net/http_client.h"
#include "net/http_parser.h"
#include "net/server_process.h"
#include "protocol/tokens.h"
#include "tests/node/fake_controller.h"
#include "tests/relay/test_plans.h"

namespace wavelength {
namespace {

constexpr Duration kStreamDuration = 300s;
constexpr Duration kCommandInterval = 200ms;
constexpr Duration kBufferFillTime = 5s;

struct Options {
  std::string address;
  std::string media_file;
  std::string config_file;
  std::string ca_file;  // Empty for plain HTTP.
  int viewer_count = 0;
  int thread_count = 0;
  int64_t rate_bps = 0;
  int64_t goodput_bps = 0;  // Of each link.
  int64_t relay_buffer_bytes = 0;
  int64_t client_buffer_bytes = 0;
};

struct Viewer {
  StreamSocket socket;
  std::string_view expected_body;
  std::unique_ptr<HttpParser> parser = HttpParser::Create(HttpParser::Kind::kResponse);
  std::string unparsed_input;
};

// Reads its viewers by polling. A blocked reader would make the sender pay for a wakeup, a cost
// that exists only when both are on one machine.
class ReaderThread {
 public:
  void AddViewer(Viewer& viewer) {
    epoll_event event{EPOLLIN, {.ptr = &viewer}};
    WL_CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, viewer.socket.descriptor(), &event) == 0);
  }

  int64_t verified_byte_count() const { return verified_byte_count_; }

 private:
  void Run(const std::stop_token& stop) {
    std::array<epoll_event, 256> events{};
    while (!stop.stop_requested()) {
      const int count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        while (ReadAndVerify(*static_cast<Viewer*>(event.data.ptr))) {
        }
      }
      if (count < std::ssize(events)) std::this_thread::sleep_for(2ms);
    }
  }

  // Returns whether more bytes may be available.
  bool ReadAndVerify(Viewer& viewer) {
    const size_t unparsed_size = viewer.unparsed_input.copy(buffer_.data(), buffer_.size());
    const IoResult result = viewer.socket.Read(std::span(buffer_).subspan(unparsed_size));
    WL_CHECK(!IsConnectionLost(result.status));
    const HttpParser::BodySink verify_body = [&](std::string_view body) {
      WL_CHECK(viewer.expected_body.starts_with(body));
      viewer.expected_body.remove_prefix(body.size());
      verified_byte_count_ += std::ssize(body);
    };
    std::string_view input(buffer_.data(), unparsed_size + result.size);
    for (size_t size = 1; size > 0 && !input.empty(); input.remove_prefix(size)) {
      size = viewer.parser->Parse(input, verify_body).value();
    }
    viewer.unparsed_input = input;
    return unparsed_size + result.size == buffer_.size();
  }

  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::vector<char> buffer_ = std::vector<char>((256_KiB).count());
  std::atomic<int64_t> verified_byte_count_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop) { Run(stop); }};
};

std::string_view MapMedia(const std::string& path) {
  const size_t size = std::filesystem::file_size(path);
  const FileDescriptor file = OpenFile(path, O_RDONLY).value();
  void* address = mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, file.get(), 0);
  WL_CHECK(address != MAP_FAILED);
  return {static_cast<const char*>(address), size};
}

pb::StreamPlan MakePlan(const Options& options, StreamId id, Bytes source_offset) {
  const Rate rate(options.rate_bps);
  const Duration lead = Bytes(options.relay_buffer_bytes) / rate;
  pb::StreamPlan plan = MakeConstantRatePlan(id, rate, kStreamDuration, lead);
  plan.mutable_splices(0)->set_source_offset(source_offset.count());
  plan.set_client_buffer_bytes(options.client_buffer_bytes);
  pb::Polyline& fetch_schedule = *plan.mutable_fetch_schedule();
  fetch_schedule.Clear();
  AddPoint(fetch_schedule, 0s, 0_B);
  AddPoint(fetch_schedule, kBufferFillTime, rate * (kBufferFillTime + lead));
  AddPoint(fetch_schedule, kStreamDuration - lead, rate * kStreamDuration);
  return plan;
}

// Viewers arrive so that filling their relay buffers takes two thirds of the unused goodput.
Duration ComputeArrivalInterval(const Options& options, int connected_count) {
  const Rate unused_rate(options.goodput_bps - connected_count * options.rate_bps);
  return Bytes(options.relay_buffer_bytes) / unused_rate.ScaleBy(2.0 / 3);
}

std::jthread StartSendingDemand(FakeController& controller, Rate demand) {
  return std::jthread([&controller, demand](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kCommandInterval)) {
      controller.SendDemand(demand);
    }
  });
}

void RunViewers(const Options& options) {
  const std::string_view media = MapMedia(options.media_file);
  std::optional<FakeController> controller;
  std::optional<Signer> signer;
  if (!options.config_file.empty()) {
    const ClusterConfig config = LoadClusterConfig(options.config_file).value();
    controller.emplace(config);
    signer.emplace(ReadSecretFile(config.secret_file).value());
  }
  std::deque<Viewer> viewers;
  std::deque<ReaderThread> readers(options.thread_count);
  Random random(1);
  const auto tls = options.ca_file.empty() ? nullptr : TlsContext::Load(options.ca_file).value();
  Instant arrival_time = ReadClock();
  for (int index = 0; index < options.viewer_count; ++index) {
    arrival_time += ComputeArrivalInterval(options, index);
    std::this_thread::sleep_until(arrival_time);
    const size_t offset =
        random.DrawIndex(media.size() - (Rate(options.rate_bps) * kStreamDuration).count());
    HttpRequest request{.target = "/rendition-0.ts"};
    if (controller) {
      const StreamId id = index + 1;
      controller->ExecuteCommand(MakePrepareCommand(MakePlan(options, id, 1_B * offset)));
      request.target =
          std::string(kRelayMediaPath) + SignMediaToken(*signer, {id, 1, 1h}, "relay-0");
    } else {
      request.headers.Add("Range", fmt::format("bytes={}-", offset));
    }
    viewers.push_back(
        {RunBlocking(ConnectTcp(options.address, tls, 10s)).value(), media.substr(offset)});
    viewers.back().socket.Write(FormatRequestHeader(request, options.address));
    readers[index % options.thread_count].AddViewer(viewers.back());
  }
  std::jthread demand_sender;
  if (controller)
    demand_sender = StartSendingDemand(*controller, Rate(options.viewer_count * options.rate_bps));
  for (std::string line; std::getline(std::cin, line);) {
    int64_t byte_count = 0;
    for (const ReaderThread& reader : readers) byte_count += reader.verified_byte_count();
    std::cout << byte_count << '\n' << std::flush;
  }
}

}  // namespace
}  // namespace wavelength

int main(int argument_count, char** arguments) {
  wavelength::Options options;
  CLI::App command("The viewers of benchmarks/compare_nginx");
  command.add_option("--address", options.address)->required();
  command.add_option("--media", options.media_file)->required();
  command.add_option("--config", options.config_file);
  command.add_option("--ca-file", options.ca_file);
  command.add_option("--goodput", options.goodput_bps)->required();
  command.add_option("--viewers", options.viewer_count)->required();
  command.add_option("--threads", options.thread_count)->required();
  command.add_option("--rate", options.rate_bps)->required();
  command.add_option("--relay-buffer", options.relay_buffer_bytes)->required();
  command.add_option("--client-buffer", options.client_buffer_bytes)->required();
  CLI11_PARSE(command, argument_count, arguments);
  wavelength::RaiseDescriptorLimit();
  wavelength::RunViewers(options);
}
