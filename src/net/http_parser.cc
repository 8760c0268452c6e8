#include "net/http_parser.h"

#include <boost/beast/http/basic_parser.hpp>

namespace wavelength {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;
using boost::beast::string_view;

constexpr std::string_view kEmptyLine = "\r\n";
constexpr std::string_view kShortestChunkedBody = "0\r\n\r\n";

template <bool kIsRequest>
class BeastParser final : public HttpParser, http::basic_parser<kIsRequest> {
  using Base = http::basic_parser<kIsRequest>;

 public:
  explicit BeastParser(bool skips_body) {
    Base::header_limit(kMaxHttpHeaderSize);
    Base::body_limit(INT64_MAX);
    Base::skip(skips_body);
  }

  Result<size_t> Parse(std::string_view input, const BodySink& sink) override {
    if (input.empty() || is_done()) return 0;
    // RFC 9112, section 2.2: some clients send an empty line after a request's body.
    if (kIsRequest && !Base::got_some() && !has_skipped_empty_line_) {
      if (input == "\r") return 0;
      if (input.starts_with(kEmptyLine)) {
        has_skipped_empty_line_ = true;
        WL_ASSIGN_OR_RETURN(const size_t size, Parse(input.substr(kEmptyLine.size()), sink));
        return kEmptyLine.size() + size;
      }
    }
    // Beast 1.81 fails an assertion if it gets a prefix of an empty chunked body twice.
    if (expects_first_chunk_ && input.size() < kShortestChunkedBody.size()) return 0;
    sink_ = &sink;
    const bool is_in_header = !is_header_done();
    Base::eager(!is_in_header);
    error_code error;
    const size_t size = Base::put(boost::asio::const_buffer(input.data(), input.size()), error);
    // Beast applies its limit to each call, and bounds neither chunk extensions nor trailers.
    const size_t pending_size = error == http::error::need_more ? input.size() - size : 0;
    if (is_in_header) header_size_ += size;
    if ((is_in_header ? header_size_ : 0) + pending_size > kMaxHttpHeaderSize) {
      error = http::error::header_limit;
    }
    if (error == http::error::need_more) return size;
    is_header_too_large_ = error == http::error::header_limit;
    if (error) return MakeInvalidArgument("invalid HTTP message: {}", error.message());
    return size;
  }

  Status Finish() override {
    error_code error;
    if (is_header_done() && !is_done()) Base::put_eof(error);
    if (error || !is_done()) return MakeError(ErrorCode::kIo, "the HTTP message is truncated");
    return {};
  }

  bool is_header_done() const override { return Base::is_header_done(); }
  bool is_done() const override { return Base::is_done(); }
  bool is_header_too_large() const override { return is_header_too_large_; }
  HttpHead& head() override { return head_; }

 private:
  void on_request_impl(http::verb, string_view method, string_view target, int version,
                       error_code&) override {
    head_.method = method;
    head_.target = target;
    head_.is_http_1_0 = version == 10;
  }

  void on_response_impl(int status, string_view, int version, error_code&) override {
    head_.status = status;
    head_.is_http_1_0 = version == 10;
  }

  void on_field_impl(http::field, string_view name, string_view value, error_code& error) override {
    fields_size_ += name.size() + value.size();  // Includes the trailers.
    if (fields_size_ > kMaxHttpHeaderSize || ++field_count_ > kMaxHttpFieldCount) {
      error = http::error::header_limit;
    }
    if (!is_header_done()) head_.headers.Add(name, value);
  }

  void on_header_impl(error_code&) override {
    head_.keeps_alive = Base::keep_alive();
    head_.is_chunked = Base::chunked();
    expects_first_chunk_ = head_.is_chunked;
    if (const auto length = Base::content_length()) {
      head_.content_length = Bytes(static_cast<int64_t>(*length));
    }
  }

  size_t on_body_impl(string_view data, error_code&) override {
    (*sink_)(data);
    return data.size();
  }

  size_t on_chunk_body_impl(uint64_t, string_view data, error_code& error) override {
    return on_body_impl(data, error);
  }

  void on_body_init_impl(const boost::optional<uint64_t>&, error_code&) override {}
  void on_chunk_header_impl(uint64_t, string_view, error_code&) override {
    expects_first_chunk_ = false;
  }
  void on_finish_impl(error_code&) override {}

  HttpHead head_;
  size_t header_size_ = 0;
  size_t fields_size_ = 0;
  size_t field_count_ = 0;
  bool is_header_too_large_ = false;
  bool has_skipped_empty_line_ = false;
  bool expects_first_chunk_ = false;
  const BodySink* sink_ = nullptr;
};

}  // namespace

std::unique_ptr<HttpParser> HttpParser::Create(Kind kind) {
  if (kind == Kind::kRequest) return std::make_unique<BeastParser<true>>(false);
  return std::make_unique<BeastParser<false>>(kind == Kind::kResponseToHead);
}

}  // namespace wavelength
