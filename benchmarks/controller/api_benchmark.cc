// Measures a running cluster's controllers through the HTTP API. Sessions arrive open-loop; each is
// a play, its redirect and a stop, and fetches no media. Latency counts from the scheduled arrival.
#include <CLI/CLI.hpp>
#include <deque>
#include <latch>

#include "base/random.h"
#include "net/event_loop.h"
#include "net/http_client.h"
#include "net/server_process.h"
#include "protocol/api_codec.h"
#include "protocol/tokens.h"

namespace wavelength {
namespace {

struct Options {
  std::vector<std::string> urls;
  std::vector<std::string> regions{"region-0"};
  int title_count = 1;
  double play_rate = 20'000;
  double duration_seconds = 10;
  double hold_seconds = 2;
  int64_t buffer_bytes = (4_MiB).count();
  int thread_count = 4;
  int max_request_count = 8000;
  bool ignores_leader = false;
};

// Latencies by call and outcome, such as "play ok" or "play overloaded".
using Samples = std::map<std::string, std::vector<Duration>>;

class Worker {
 public:
  Worker(const Options& options, std::latch& completion) : options_(options) {
    SpawnTask(loop_.executor(), GenerateSessions(completion));
  }

  const Samples& samples() const { return samples_; }

 private:
  Task<> GenerateSessions(std::latch& completion) {
    const Instant start_time = ReadClock();
    const double mean_interval = options_.thread_count / options_.play_rate;
    for (double time = 0; time < options_.duration_seconds;
         time += random_.DrawExponential(mean_interval)) {
      const Instant arrival_time = start_time + FromSeconds(time);
      if (arrival_time > ReadClock()) co_await SleepFor(arrival_time - ReadClock());
      SpawnTask(loop_.executor(), RunSession(arrival_time));
      ++session_count_;
    }
    while (session_count_ > 0) co_await SleepFor(10ms);
    completion.count_down();
  }

  Task<> RunSession(Instant arrival_time) {
    if (request_count_ < options_.max_request_count / options_.thread_count) {
      co_await PlayAndStop(arrival_time);
    } else {
      samples_["play unsent"].push_back(ReadClock() - arrival_time);
    }
    --session_count_;
  }

  Task<> PlayAndStop(Instant arrival_time) {
    StreamCall call;
    call.kind = StreamCallKind::kPlay;
    // Log-uniform ranks follow Zipf's law with exponent 1.
    const double rank = std::pow(options_.title_count + 1, random_.DrawUniform());
    call.title = fmt::format("title-{}", static_cast<int>(rank) - 1);
    call.region = options_.regions[random_.DrawIndex(options_.regions.size())];
    call.buffer_size = Bytes(options_.buffer_bytes);
    call.max_wait = 0s;
    call.viewer = std::to_string(random_.DrawBits());
    StreamCredentials credentials;
    credentials.idempotency_key = call.viewer;
    if (const auto reply = co_await SendCall("play", call, credentials, arrival_time)) {
      credentials.public_id = reply->public_id;
      call.kind = StreamCallKind::kLocate;
      co_await SendCall("locate", call, credentials, ReadClock());
      co_await SleepFor(FromSeconds(options_.hold_seconds));
      call.kind = StreamCallKind::kStop;
      co_await SendCall("stop", call, credentials, ReadClock());
    }
  }

  // Absent if the call failed or was refused.
  Task<std::optional<ApiReply>> SendCall(std::string_view name, const StreamCall& call,
                                         const StreamCredentials& credentials, Instant start_time) {
    std::string& url = urls_by_region_.try_emplace(call.region, options_.urls[0]).first->second;
    const HttpRequest request = EncodeStreamCall(call, credentials);
    const HttpCallOptions call_options;
    ++request_count_;
    const Result<HttpResponse> response = co_await client_.Send(url, request, call_options);
    --request_count_;
    Result<ApiReply> reply = response.error();
    if (response) {
      reply = DecodeStreamReply(*response);
      const std::string_view leader = response->headers.Get("Wavelength-Leader");
      if (!leader.empty() && !options_.ignores_leader) url = leader;
    } else {
      url = options_.urls[random_.DrawIndex(options_.urls.size())];
    }
    std::string_view outcome = reply ? "ok" : "error";
    if (reply && reply->stream.problem) outcome = GetReasonName(reply->stream.problem->reason);
    samples_[fmt::format("{} {}", name, outcome)].push_back(ReadClock() - start_time);
    if (outcome != "ok") co_return std::nullopt;
    co_return std::move(*reply);
  }

  const Options& options_;
  Random random_{std::hash<std::string>()(GenerateSecret())};
  HttpClient client_;
  std::map<std::string, std::string> urls_by_region_;
  int session_count_ = 0;
  int request_count_ = 0;
  Samples samples_;
  EventLoop loop_{"load"};
};

Samples RunWorkers(const Options& options) {
  std::latch completion(options.thread_count);
  std::deque<Worker> workers;
  for (int i = 0; i < options.thread_count; ++i) workers.emplace_back(options, completion);
  completion.wait();
  Samples samples;
  for (const Worker& worker : workers) {
    for (const auto& [name, latencies] : worker.samples()) {
      samples[name].insert(samples[name].end(), latencies.begin(), latencies.end());
    }
  }
  return samples;
}

void PrintSamples(Samples samples, double duration_seconds) {
  fmt::print("{:<26}{:>9}{:>9}{:>9}{:>9}{:>10}\n", "call", "count", "per s", "p50 ms", "p99 ms",
             "p99.9 ms");
  for (auto& [name, latencies] : samples) {
    std::ranges::sort(latencies);
    const size_t count = latencies.size();
    fmt::print("{:<26}{:>9}{:>9.0f}{:>9.1f}{:>9.1f}{:>10.1f}\n", name, count,
               static_cast<double>(count) / duration_seconds, latencies[count / 2] / 1.0ms,
               latencies[count * 99 / 100] / 1.0ms, latencies[count * 999 / 1000] / 1.0ms);
  }
}

}  // namespace
}  // namespace wavelength

int main(int argc, char** argv) {
  wavelength::Options options;
  CLI::App app("Measures plays, redirects and stops through the HTTP API");
  app.option_defaults()->always_capture_default();
  app.add_option("--url", options.urls, "The controllers")->required();
  app.add_option("--region", options.regions, "Drawn uniformly; repeat a name to weight it");
  app.add_option("--titles", options.title_count, "Requests title-0 to title-(N-1)");
  app.add_option("--rate", options.play_rate, "Plays a second");
  app.add_option("--duration", options.duration_seconds, "Seconds of arrivals");
  app.add_option("--hold", options.hold_seconds, "Seconds from the redirect to the stop");
  app.add_option("--buffer-bytes", options.buffer_bytes, "Each client's buffer");
  app.add_option("--threads", options.thread_count, "Load threads");
  app.add_option("--max-requests", options.max_request_count, "Plays past this are not sent");
  app.add_flag("--ignore-leader", options.ignores_leader, "Send every request to the first URL");
  CLI11_PARSE(app, argc, argv);
  wavelength::RaiseDescriptorLimit();
  wavelength::PrintSamples(wavelength::RunWorkers(options), options.duration_seconds);
}
