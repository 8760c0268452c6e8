#include "client/driver/media_stop.h"

#include "net/async_socket.h"

namespace wavelength {

MediaStop::MediaStop(ClientContext& context, MediaConnection connection)
    : context_(context), connection_(std::move(connection)), timer_(context.loop.executor()) {}

MediaStop::~MediaStop() {
  if (handler_) context_.poller.RemoveSocket(connection_.socket().descriptor(), *this);
}

bool MediaStop::Start(std::string_view request_text, Duration timeout, Handler handler) {
  StreamSocket& socket = connection_.socket();
  // A FIN that precedes the request does not confirm it.
  if (socket.HasPeerClosed()) return false;
  const IoResult result = socket.Write(request_text);
  if (result.status != IoStatus::kOk || result.size != request_text.size() ||
      !context_.poller.AddSocket(socket.descriptor(), *this)) {
    return false;
  }
  handler_ = std::move(handler);
  timer_.expires_after(timeout);
  timer_.async_wait([stop = weak_from_this()](const boost::system::error_code& error) {
    if (const auto self = stop.lock(); self && !error) {
      self->Complete(MakeError(ErrorCode::kTimeout, "the stop has timed out"));
    }
  });
  return true;
}

// The media is parsed because a relay also closes the connection after a title's last chunk.
void MediaStop::HandleReadable() {
  const auto self = shared_from_this();
  MediaRead read;
  do {
    read = connection_.Read(context_.read_buffer, SIZE_MAX);
  } while (read.state == MediaRead::State::kOpen);
  if (read.state == MediaRead::State::kDrained) return;
  Complete(read.is_orderly_close ? Status() : MakePeerClosedError());
}

void MediaStop::Complete(Status status) {
  if (!handler_) return;
  context_.poller.RemoveSocket(connection_.socket().descriptor(), *this);
  std::exchange(handler_, nullptr)(std::move(status));
}

}  // namespace wavelength
