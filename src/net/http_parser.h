#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/http_message.h"

namespace wavelength {

inline constexpr size_t kMaxHttpHeaderSize = 16 * 1024;
// A field takes far more memory than its text.
inline constexpr size_t kMaxHttpFieldCount = 128;

// The start line and fields of a received message.
struct HttpHead {
  std::string method;  // Of a request.
  std::string target;  // Of a request.
  int status = 0;      // Of a response.
  HttpHeaders headers;
  std::optional<Bytes> content_length;
  bool is_http_1_0 = false;
  bool is_chunked = false;
  bool keeps_alive = false;
};

// An incremental parser of one HTTP/1.x message. It does no I/O and copies no body bytes.
class HttpParser {
 public:
  enum class Kind { kRequest, kResponse, kResponseToHead };
  using BodySink = std::function<void(std::string_view)>;

  static std::unique_ptr<HttpParser> Create(Kind kind);
  virtual ~HttpParser() = default;

  // Returns the number of bytes consumed; pass the rest again, followed by new input. The call
  // that completes the header stops there. Later calls pass the body to `sink`, without its chunk
  // framing, and leave unconsumed only incomplete framing or bytes past the end of the message.
  virtual Result<size_t> Parse(std::string_view input, const BodySink& sink) = 0;
  // Reports the end of the input; fails if that truncates the message.
  virtual Status Finish() = 0;

  virtual bool is_header_done() const = 0;
  virtual bool is_done() const = 0;
  virtual bool is_header_too_large() const = 0;  // The cause of the failure of Parse.
  virtual HttpHead& head() = 0;                  // Valid once is_header_done().
};

}  // namespace wavelength
