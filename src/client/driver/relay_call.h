#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "client/driver/client_context.h"
#include "client/driver/media_connection.h"
#include "client/driver/relay_connector.h"

namespace wavelength {

// A relay's response to a call. At most one of the connections is present.
struct RelayResponse {
  HttpResponse message;  // Without a body if `media` is present.
  // The connection, if the response is also the media response. It has consumed no input.
  std::optional<MediaConnection> media;
  // The connection, if it can carry another request.
  std::optional<StreamSocket> idle_socket;
  Instant request_time;  // When the connection was open and the request was sent.
};

// One request to a relay, and its response. It must be owned by a shared_ptr and used on the thread
// of its context. Destruction resets an unanswered connection, so that the relay drops the call.
class RelayCall final : public std::enable_shared_from_this<RelayCall>, private SocketListener {
 public:
  using Handler = std::function<void(Result<RelayResponse> response)>;
  using RequestBuilder = std::function<HttpRequest()>;

  // `context` must outlive the call. `media_offset` is where media in the response must start.
  // `build_request` is called once the connection is open.
  RelayCall(ClientContext& context, UrlParts url, RequestBuilder build_request, Bytes media_offset);
  ~RelayCall() override;

  // Calls `handler` once within `timeout`, never from within this call. It may destroy this object.
  void Start(std::shared_ptr<RelayConnector> connector, Duration timeout, Handler handler);
  // The same on a connection that accepts pipelining. The rest of its media is discarded.
  void Start(MediaConnection media, Duration timeout, Handler handler);

  bool is_in_tls_handshake() const { return connector_ && connector_->is_in_tls_handshake(); }
  // Both are false for a connection that has carried an earlier call, since its relay may have
  // failed.
  bool is_connected() const { return is_in_tls_handshake() || (socket_ && is_new_connection_); }
  bool has_completed_tls_handshake() const {
    return socket_ && url_.is_https && is_new_connection_;
  }
  // Requires is_in_tls_handshake(). This object must then be destroyed.
  std::shared_ptr<RelayConnector> ReleaseConnector();

 private:
  void StartTimer(Duration timeout);
  Status WriteRequest(StreamSocket& socket);
  // Returns true once the media response has ended.
  bool DiscardMedia();
  void SendRequest(Result<StreamSocket> socket);
  void HandleReadable() override;
  // Returns true once the response is complete or has become a media response.
  Result<bool> ParseInput();
  bool is_media_response() const;
  void CompleteResponse();
  void FailCall(const Error& error);
  StreamSocket ReleaseSocket();

  ClientContext& context_;
  const UrlParts url_;
  const RequestBuilder build_request_;
  const Bytes media_offset_;
  boost::asio::steady_timer timer_;
  Handler handler_;
  std::shared_ptr<RelayConnector> connector_;  // Until socket_ is set.
  std::optional<StreamSocket> socket_;         // Registered with the poller.
  bool is_new_connection_ = false;
  std::optional<MediaConnection> ending_media_;  // Has the socket instead, until its response ends.
  Instant request_time_;
  size_t interim_size_ = 0;  // Of the 1xx responses, which input_ no longer has.
  std::unique_ptr<HttpParser> parser_ = HttpParser::Create(HttpParser::Kind::kResponse);
  std::string input_;  // Every byte of the response so far.
  size_t parsed_size_ = 0;
  std::string body_;
};

}  // namespace wavelength
