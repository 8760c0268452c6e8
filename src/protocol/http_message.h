#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"

namespace boost::json {
class object;  // NOLINT(readability-identifier-naming)
class value;
}  // namespace boost::json

// HTTP messages as plain values, for both clients and servers.
namespace wavelength {

// Header fields in order. Names are compared without regard to letter case.
class HttpHeaders {
 public:
  // Control characters in `value` become spaces, so that it cannot end its line.
  void Add(std::string name, std::string value);
  void Remove(std::string_view name);
  // The value of the first field with that name; empty if there is none.
  std::string_view Get(std::string_view name) const;
  int64_t Count(std::string_view name) const;

  auto begin() const { return fields_.begin(); }
  auto end() const { return fields_.end(); }

 private:
  std::vector<std::pair<std::string, std::string>> fields_;
};

// A message body that is read from a file while it is sent.
struct FileBody {
  static Result<FileBody> Open(const std::filesystem::path& path);

  std::shared_ptr<const FileDescriptor> descriptor;
  Bytes offset;
  Bytes size;
};

// Senders add Content-Length, and Host or Date; `headers` must not contain them.
struct HttpRequest {
  std::string method = "GET";
  std::string target;  // The path and query, percent-encoded.
  HttpHeaders headers;
  std::string body;
  std::optional<FileBody> file;  // Sent instead of `body`.
};

struct HttpResponse {
  int status = 200;
  HttpHeaders headers;
  std::string body;
  std::optional<FileBody> file;  // Sent instead of `body`.
};

HttpRequest MakeJsonRequest(std::string method, std::string target, const boost::json::value& body);
HttpResponse MakeEmptyResponse(int status = 204);
HttpResponse MakeTextResponse(std::string content_type, std::string body, int status = 200);
HttpResponse MakeJsonResponse(const boost::json::value& body, int status = 200);
HttpResponse MakeFileResponse(std::string content_type, FileBody file);

// An application/problem+json response (RFC 9457). `reason` is a stable snake_case identifier.
HttpResponse MakeProblemResponse(int status, std::string_view reason, std::string_view detail,
                                 std::string_view resource = {});
// The problem response whose status corresponds to error.code.
HttpResponse MakeErrorResponse(const Error& error);
HttpResponse ToResponse(Result<HttpResponse> result);
// The inverse: succeeds for a 2xx status, and otherwise returns the problem's detail.
Status CheckHttpStatus(const HttpResponse& response);

std::string_view GetReasonPhrase(int status);

// Encodes `text` for use as one path segment or one query value.
std::string EncodeUrlComponent(std::string_view text);
// The decoded value of a query parameter of `target`.
std::optional<std::string> FindQueryParameter(std::string_view target, std::string_view name);
// Absent if the parameter is; an error if it is not an integer in [min, max].
Result<std::optional<int64_t>> FindIntegerParameter(std::string_view target, std::string_view name,
                                                    int64_t min = 0, int64_t max = INT64_MAX);

// An absolute http or https URL.
struct UrlParts {
  std::string base_url;  // "http://host:port"
  std::string address;   // "host:port", with the scheme's default port if the URL has none.
  std::string target;
  bool is_https = false;
};
Result<UrlParts> SplitUrl(std::string_view url);
// The path below which a server's routes lie if `url` names it, as behind a reverse proxy: "/vod"
// for "http://host/vod/". Empty for none.
std::string GetPathPrefix(const UrlParts& url);

// GET or HEAD.
bool IsReadRequest(const HttpRequest& request);
// The 412 or 304 for a false If-Match or If-None-Match (RFC 9110, section 13.2.2). No response has
// an entity tag, so only "*" matches.
std::optional<HttpResponse> EvaluatePreconditions(const HttpRequest& request);

// "bytes=first-" or "bytes=first-last".
struct HttpByteRange {
  Bytes first;
  std::optional<Bytes> last;  // Inclusive.
};
// Absent if `request` has no Range field, or one that a server may or must ignore.
std::optional<HttpByteRange> FindByteRange(const HttpRequest& request);

void AddBearerToken(HttpRequest& request, std::string_view token);
// Empty if there is none.
std::string_view GetBearerToken(const HttpRequest& request);

}  // namespace wavelength
