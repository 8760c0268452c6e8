#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "client/driver/client_context.h"
#include "client/driver/media_connection.h"

namespace wavelength {

// Sends a stream's stop on its media connection, which saves a handshake; see
// docs/set-top-protocol.md. It must be owned by a shared_ptr and used on the thread of its context.
class MediaStop final : public std::enable_shared_from_this<MediaStop>, private SocketListener {
 public:
  using Handler = std::function<void(Status status)>;

  // `context` must outlive this object. The relay must have begun its response on `connection`.
  MediaStop(ClientContext& context, MediaConnection connection);
  ~MediaStop() override;

  // Calls `handler` once within `timeout`, never from within this call. It may destroy this object.
  // Returns false instead if the connection has failed.
  bool Start(std::string_view request_text, Duration timeout, Handler handler);

 private:
  void HandleReadable() override;
  void Complete(Status status);

  ClientContext& context_;
  MediaConnection connection_;
  boost::asio::steady_timer timer_;
  Handler handler_;  // Set while the socket is registered with the poller.
};

}  // namespace wavelength
