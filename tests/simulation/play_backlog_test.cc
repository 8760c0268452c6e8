// Real clients and relay forwarders against a model of a leader with a fixed rate of admissions.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "client/core/client_core.h"
#include "relay/core/call_forwarder.h"
#include "simulation/model/virtual_clock.h"

namespace wavelength {
namespace {

// A tenth of 120,000 viewers, 300 relays and 8,000 admissions a second.
constexpr int kViewerCount = 12'000;
constexpr int kRelayCount = 30;
constexpr Duration kAdmissionInterval = 1250us;
constexpr int kLeaderQueueLength = 51;
constexpr Duration kAccessDelay = 10ms;
constexpr Duration kBackboneDelay = 5ms;

class BacklogModel {
 public:
  using ReplyHandler = std::function<void(const StreamReply&)>;

  class Relay final : public CallForwarderEffects {
   public:
    explicit Relay(BacklogModel& model) : model_(model) {
      forwarder_.HandleConnect(0);
      ExpireCalls();
    }

    ForwardedCallId AddCall(ReplyHandler handler) {
      handlers_[++last_id_] = std::move(handler);
      forwarder_.AddCall(last_id_, CallClass::kPlay, model_.now());
      return last_id_;
    }
    void RemoveCall(ForwardedCallId id) {
      forwarder_.RemoveCall(id, model_.now());
      handlers_.erase(id);
    }

   private:
    void SendCall(size_t, ForwardedCallId id) override {
      model_.SendToLeader([this, id](const StreamReply& reply) {
        const auto reason = reply.problem ? std::optional(reply.problem->reason) : std::nullopt;
        if (forwarder_.HandleReply(0, id, reason, model_.now())) {
          handlers_.extract(id).mapped()(reply);
        }
      });
    }
    void CancelCall(size_t, ForwardedCallId) override {}
    void RefuseCall(ForwardedCallId id, const Problem& problem) override {
      handlers_.extract(id).mapped()({.problem = problem});
    }
    void ExpireCalls() {
      forwarder_.ExpireCalls(model_.now());
      model_.clock.ScheduleAfter(50ms, [this] { ExpireCalls(); });
    }

    BacklogModel& model_;
    ForwardedCallId last_id_ = 0;
    std::map<ForwardedCallId, ReplyHandler> handlers_;
    CallForwarder forwarder_{1, *this};
  };

  // It leaves the model at its decision.
  class Viewer final : public ClientEffects {
   public:
    Viewer(BacklogModel& model, uint64_t seed)
        : model_(model),
          servers_{.relays = model.relay_urls},
          core_({.kind = StreamCallKind::kPlay}, servers_, *this, seed) {
      core_.Start(model.now());
      ScheduleTimer();
    }

   private:
    void SendCall(const CallAttempt& attempt, const StreamCall&) override {
      if (!attempt.server.is_relay()) {
        ++model_.controller_attempt_count;
        return;
      }
      Relay& relay = model_.relays[std::stoi(attempt.server.relay_url)];
      const bool is_new = connected_relays_.insert(&relay).second;
      model_.handshake_count += is_new;
      ++model_.attempt_count;
      model_.clock.ScheduleAfter(kAccessDelay * (is_new ? 5 : 1), [this, attempt, &relay] {
        if (is_decided_) return;
        calls_.emplace_back(&relay, relay.AddCall([this, attempt](const StreamReply& reply) {
          model_.clock.ScheduleAfter(kAccessDelay, [=, this] { HandleReply(attempt, reply); });
        }));
      });
    }
    void HandleReply(const CallAttempt& attempt, const StreamReply& reply) {
      if (is_decided_) return;
      core_.HandleReply(attempt, reply, model_.now());
      ScheduleTimer();
    }
    void ScheduleTimer() {
      if (is_decided_ || core_.GetNextDeadline() == Instant::max()) return;
      model_.clock.ScheduleAt(core_.GetNextDeadline().time_since_epoch(), [this] {
        if (is_decided_ || core_.GetNextDeadline() > model_.now()) return;
        core_.HandleTimer(model_.now());
        ScheduleTimer();
      });
    }
    void CancelMediaAttempts() override {
      for (const auto& [relay, id] : std::exchange(calls_, {})) {
        model_.clock.ScheduleAfter(kAccessDelay, [relay, id] { relay->RemoveCall(id); });
      }
    }
    void ReportEvent(const ClientEvent& event) override {
      is_decided_ = true;
      if (event.kind == ClientEventKind::kAdmitted) {
        model_.admission_times.push_back(model_.clock.now());
      }
    }
    AttemptProgress GetAttemptProgress() const override { return {1, true}; }
    void RefreshRelayList(const CallServer&) override {}
    void PreconnectToRelay(const std::string&) override {}
    void OpenMedia(const StreamReply&, Bytes) override {}
    void SendRelayHeartbeat() override {}
    void CloseMedia() override {}
    Bytes DiscardPartialHeader() override { return 0_B; }
    void BeginPlayback(const StreamReply&) override {}

    BacklogModel& model_;
    ServerDirectory servers_;
    std::set<Relay*> connected_relays_;
    std::vector<std::pair<Relay*, ForwardedCallId>> calls_;
    bool is_decided_ = false;
    ClientCore core_;
  };

  BacklogModel() {
    std::vector<std::string> urls(kRelayCount);
    for (int index = 0; index < kRelayCount; ++index) {
      urls[index] = std::to_string(index);
      relays.emplace_back(*this);
    }
    relay_urls = std::make_shared<const RelayUrls>(RelayUrls{.own = std::move(urls)});
    for (int index = 0; index < kViewerCount; ++index) {
      clock.ScheduleAt(Duration(1s) * index / kViewerCount,
                       [this, index] { viewers.emplace_back(*this, index); });
    }
  }

  Instant now() const { return Instant(clock.now()); }

  // A duplicate attempt costs the leader as much as an admission, and a shed one nothing.
  void SendToLeader(const ReplyHandler& handler) {
    const Duration arrival_time = clock.now() + kBackboneDelay;
    const bool is_shed = leader_idle_time - arrival_time > kAdmissionInterval * kLeaderQueueLength;
    StreamReply reply{.is_located = true};
    if (is_shed) {
      reply.problem = {.reason = ProblemReason::kOverloaded, .retry_after = 1s};
    } else {
      leader_idle_time = std::max(leader_idle_time, arrival_time) + kAdmissionInterval;
    }
    clock.ScheduleAt((is_shed ? arrival_time : leader_idle_time) + kBackboneDelay,
                     [handler, reply] { handler(reply); });
  }

  VirtualClock clock{0s};
  RelayList relay_urls;
  std::deque<Relay> relays;
  std::deque<Viewer> viewers;
  Duration leader_idle_time{};
  std::vector<Duration> admission_times;
  int handshake_count = 0;
  int attempt_count = 0;
  int controller_attempt_count = 0;
};

TEST(PlayBacklogTest, DrainsAtTheLeadersRateWithoutAStormOfAttempts) {
  BacklogModel model;
  model.clock.RunUntil(60s);
  EXPECT_EQ(model.controller_attempt_count, 0);
  ASSERT_EQ(model.admission_times.size(), kViewerCount);
  constexpr int kRank = kViewerCount * 95 / 100;
  // The leader works for at least nine tenths of that time.
  EXPECT_LT(model.admission_times[kRank], kAdmissionInterval * kRank * 10 / 9);
  EXPECT_LT(model.admission_times.back(), 30s);
  EXPECT_LE(model.handshake_count, 2 * kViewerCount);
  EXPECT_LE(model.attempt_count, 5 * kViewerCount);
}

}  // namespace
}  // namespace wavelength
