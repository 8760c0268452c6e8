#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "client/core/client_core.h"
#include "client/driver/client_context.h"
#include "client/driver/media_connection.h"
#include "client/driver/media_stop.h"
#include "client/driver/relay_call.h"
#include "client/driver/relay_connector.h"
#include "protocol/api_codec.h"

namespace wavelength {

// No method but HandleFinished may call or destroy the StreamClient.
class StreamObserver {
 public:
  virtual ~StreamObserver() = default;
  virtual void HandleEvent(const ClientEvent& event) = 0;
  // The stream's bytes follow from offset 0.
  virtual void HandlePlaybackBegin() {}
  virtual void HandleData(std::string_view /*data*/) {}
  // The last `size` bytes, none of them played, are invalid. Later data replaces them.
  virtual void HandleDataDiscarded(Bytes /*size*/) {}
  // The client has received a new list of its region's relays.
  virtual void HandleRelayList(const RelayList& /*relays*/) {}
  // A relay has answered a call that was sent at `request_time`. The events that it causes follow.
  virtual void HandleRelayAnswer(Instant /*request_time*/, bool /*has_media*/) {}
  // The stream is released. No call follows.
  virtual void HandleFinished() = 0;
};

struct StreamClientOptions {
  StreamCall request;  // The kPlay members.
  std::string viewer_token;
  // Those of the request's region. Without any, the play goes to a controller.
  RelayList relays;
  bool is_relay_list_stale = false;  // As in ServerDirectory.
  // If false, data that does not fit the buffer is read anyway and reported as an overflow, so that
  // the kernel's socket buffer cannot hide it.
  bool applies_backpressure = true;
};

// Drives a ClientCore over HTTP, on connections of its own. It must be owned by a shared_ptr and
// used only on the thread of its context. Destruction abandons the stream without a message to any
// server.
class StreamClient final : public std::enable_shared_from_this<StreamClient>,
                           private ClientEffects,
                           private SocketListener {
 public:
  using Command = std::function<void(ClientCore& core, Instant now)>;

  // `context` and `observer` must outlive the client.
  StreamClient(ClientContext& context, const StreamClientOptions& options,
               StreamObserver& observer);
  ~StreamClient() override;

  // For example, ExecuteCommand(&ClientCore::Start).
  void ExecuteCommand(const Command& command);

  // Takes the media socket, if there is one, from a client that is about to be destroyed.
  std::optional<StreamSocket> DetachSocket();

  const ClientCore& core() const { return core_; }
  const std::string& public_id() const { return credentials_.public_id; }  // Empty until a reply.
  // No other client uses it. Null without TLS.
  const TlsContext* play_tls() const { return ticket_tls_.get(); }

 private:
  struct PendingRelayCall {
    CallAttempt attempt;
    std::shared_ptr<RelayCall> call;
  };

  void SendCall(const CallAttempt& attempt, const StreamCall& call) override;
  void CancelMediaAttempts() override;
  AttemptProgress GetAttemptProgress() const override;
  void RefreshRelayList(const CallServer& server) override;
  void PreconnectToRelay(const std::string& relay_url) override;
  void OpenMedia(const StreamReply& location, Bytes offset) override;
  void SendRelayHeartbeat() override;
  void CloseMedia() override;
  Bytes DiscardPartialHeader() override;
  void BeginPlayback(const StreamReply& stream) override;
  void ReportEvent(const ClientEvent& event) override { observer_.HandleEvent(event); }
  void HandleReadable() override;

  static Task<> RunRelayListFetch(std::weak_ptr<StreamClient> client,
                                  std::shared_ptr<HttpClient> http_client, std::string url,
                                  std::string region);
  static Task<> RunControllerCall(std::weak_ptr<StreamClient> client,
                                  std::shared_ptr<HttpClient> http_client, std::string url,
                                  CallAttempt attempt, HttpRequest request,
                                  HttpCallOptions options);
  // Returns false if no media connection to the server of `url` can carry `request`.
  bool SendMediaStop(const CallAttempt& attempt, const UrlParts& url, const HttpRequest& request);
  HttpRequest BuildRelayRequest(StreamCall call, bool requests_media) const;
  void SendRelayCall(const CallAttempt& attempt, const StreamCall& call);
  void HandleRelayResponse(const CallAttempt& attempt, const UrlParts& url,
                           Result<RelayResponse> response);
  void HandleResponse(const CallAttempt& attempt, const Result<HttpResponse>& response);
  const std::string& GetServerUrl(const CallServer& server) const;
  // Null if no idle connection to the server of `url` is younger than `max_age`.
  std::shared_ptr<RelayConnector> TakeIdleConnection(const UrlParts& url, Duration max_age);
  // Such an idle connection, or else a new one.
  std::shared_ptr<RelayConnector> AcquireConnection(const UrlParts& url, Duration max_age);
  void WatchHandshake(RelayConnector& connector);
  void AddIdleConnection(std::shared_ptr<RelayConnector> connection);
  void HandleConnection(Result<StreamSocket> socket, const UrlParts& url, Bytes offset);

  void ReadMedia();
  bool ReadOnce(size_t max_size);
  void DeliverBody(const MediaRead& read, Instant now);
  bool SetPolling(bool is_enabled);

  // Must follow each group of calls to the core. It can destroy this object.
  void ScheduleTimer();
  void HandleTimer();

  ClientContext& context_;
  StreamObserver& observer_;
  std::optional<MediaConnection> connection_;
  std::unique_ptr<FrameParser> frame_parser_;
  bool applies_backpressure_;
  bool is_polling_ = false;
  bool has_reported_finish_ = false;
  Instant timer_expiry_ = Instant::max();
  std::shared_ptr<const TlsContext> ticket_tls_;  // Of plays, stops, and calls to controllers.
  std::shared_ptr<HttpClient> http_client_;       // Shared with the calls in progress.
  const std::string region_;
  StreamCredentials credentials_;
  ServerDirectory servers_;
  ClientCore core_;
  boost::asio::steady_timer timer_;
  std::shared_ptr<RelayConnector> connector_;  // Until connection_ is set.
  std::vector<PendingRelayCall> relay_calls_;
  std::vector<std::shared_ptr<RelayConnector>> idle_connections_;  // To relays; oldest first.
  std::optional<MediaConnection> reply_media_;  // Of the reply that the core is handling.
  // From CloseMedia to the next ScheduleTimer, because a stop may follow.
  std::optional<MediaConnection> closed_media_;
  std::shared_ptr<MediaStop> media_stop_;
  std::string location_;        // Of the last successful reply to a current call.
  std::string media_location_;  // Of the last OpenMedia, or else the heartbeat_url.
};

}  // namespace wavelength
