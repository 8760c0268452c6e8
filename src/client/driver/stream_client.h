#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "client/core/client_core.h"
#include "client/driver/client_context.h"
#include "client/driver/media_connection.h"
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
  // The stream is released. No call follows.
  virtual void HandleFinished() = 0;
};

struct StreamClientOptions {
  StreamCall request;  // The kPlay members.
  std::string viewer_token;
  // If false, data that does not fit the buffer is read anyway and reported as an overflow, so that
  // the kernel's socket buffer cannot hide it.
  bool applies_backpressure = true;
};

// Drives a ClientCore over HTTP, on connections of its own. It must be owned by a shared_ptr and
// used only on the thread of its context. Destruction abandons the stream without a message to any
// controller.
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

 private:
  void SendCall(CallAttempt attempt, const StreamCall& call, Duration timeout) override;
  void PreconnectToRelay(const std::string& relay_url) override;
  void OpenMedia(const StreamReply& location, Bytes offset) override;
  void SendRelayHeartbeat() override;
  void CloseMedia() override;
  Bytes DiscardPartialHeader() override;
  void BeginPlayback(const StreamReply& stream) override;
  void ReportEvent(const ClientEvent& event) override { observer_.HandleEvent(event); }
  void HandleReadable() override;

  static Task<> RunCall(std::weak_ptr<StreamClient> client, std::shared_ptr<HttpClient> http_client,
                        std::string url, CallAttempt attempt, HttpRequest request,
                        HttpCallOptions options);
  void HandleResponse(CallAttempt attempt, const Result<HttpResponse>& response);
  void StartConnector(const UrlParts& url);  // Unless the present one is usable for `url`.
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
  std::shared_ptr<HttpClient> http_client_;  // Shared with the calls in progress.
  ControllerSelection controllers_;
  ClientCore core_;
  boost::asio::steady_timer timer_;
  std::shared_ptr<RelayConnector> connector_;  // Until connection_ is set.
  StreamCredentials credentials_;
  std::string location_;        // Of the last reply.
  std::string media_location_;  // Of the last OpenMedia, or else the heartbeat_url.
};

}  // namespace wavelength
