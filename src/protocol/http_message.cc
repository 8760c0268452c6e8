#include "protocol/http_message.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <boost/beast/core/string.hpp>
#include <boost/beast/http/status.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "base/file.h"
#include "base/number_text.h"
#include "base/quoted_text.h"
#include "protocol/json_reader.h"
#include "protocol/json_text.h"

namespace wavelength {
namespace {

struct ErrorMapping {
  ErrorCode code;
  int status;
  std::string_view reason;
};

// In each direction, the first match applies.
constexpr auto kErrorMappings = std::to_array<ErrorMapping>({
    {ErrorCode::kInvalidArgument, 400, "invalid_request"},
    {ErrorCode::kNotFound, 404, "not_found"},
    {ErrorCode::kConflict, 409, "conflict"},
    {ErrorCode::kPermissionDenied, 401, "unauthorized"},
    {ErrorCode::kUnavailable, 503, "unavailable"},
    {ErrorCode::kTimeout, 504, "timeout"},
    {ErrorCode::kIo, 500, "internal_error"},
    {ErrorCode::kDataLoss, 500, "data_loss"},
});

bool ConsumePrefixIgnoringCase(std::string_view& text, std::string_view prefix) {
  if (!boost::beast::iequals(text.substr(0, prefix.size()), prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

}  // namespace

void HttpHeaders::Add(std::string name, std::string value) {
  std::ranges::replace_if(value, [](unsigned char byte) { return byte < ' '; }, ' ');
  fields_.emplace_back(std::move(name), std::move(value));
}

void HttpHeaders::Remove(std::string_view name) {
  std::erase_if(fields_,
                [&](const auto& field) { return boost::beast::iequals(field.first, name); });
}

std::string_view HttpHeaders::Get(std::string_view name) const {
  for (const auto& [field_name, value] : fields_) {
    if (boost::beast::iequals(field_name, name)) return value;
  }
  return {};
}

int64_t HttpHeaders::Count(std::string_view name) const {
  return std::ranges::count_if(
      fields_, [&](const auto& field) { return boost::beast::iequals(field.first, name); });
}

Result<FileBody> FileBody::Open(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenFile(path, O_RDONLY));
  struct stat metadata{};
  if (fstat(descriptor.get(), &metadata) != 0) return MakeSystemError("fstat");
  if (!S_ISREG(metadata.st_mode)) {
    return MakeError(ErrorCode::kNotFound, "{} is not a regular file", path.string());
  }
  return FileBody{.descriptor = std::make_shared<FileDescriptor>(std::move(descriptor)),
                  .size = Bytes(metadata.st_size)};
}

HttpRequest MakeJsonRequest(std::string method, std::string target,
                            const boost::json::value& body) {
  HttpRequest request{
      .method = std::move(method), .target = std::move(target), .body = FormatJson(body)};
  request.headers.Add("Content-Type", "application/json");
  return request;
}

HttpResponse MakeEmptyResponse(int status) { return {.status = status}; }

HttpResponse MakeTextResponse(std::string content_type, std::string body, int status) {
  HttpResponse response{.status = status, .body = std::move(body)};
  response.headers.Add("Content-Type", std::move(content_type));
  return response;
}

HttpResponse MakeJsonResponse(const boost::json::value& body, int status) {
  return MakeTextResponse("application/json", FormatJson(body), status);
}

HttpResponse MakeFileResponse(std::string content_type, FileBody file) {
  HttpResponse response = MakeTextResponse(std::move(content_type), {});
  response.file = std::move(file);
  return response;
}

HttpResponse MakeProblemResponse(int status, std::string_view reason, std::string_view detail,
                                 std::string_view resource) {
  boost::json::object problem{{"status", status},
                              {"title", GetReasonPhrase(status)},
                              {"reason", reason},
                              {"detail", RemoveInvalidUtf8(detail)}};
  if (!resource.empty()) problem["resource"] = resource;
  HttpResponse response = MakeTextResponse("application/problem+json", FormatJson(problem), status);
  if (status == 401) response.headers.Add("WWW-Authenticate", "Bearer");
  return response;
}

HttpResponse MakeErrorResponse(const Error& error) {
  const ErrorMapping& mapping = *std::ranges::find(kErrorMappings, error.code, &ErrorMapping::code);
  return MakeProblemResponse(mapping.status, mapping.reason, error.message);
}

HttpResponse ToResponse(Result<HttpResponse> result) {
  return result ? std::move(*result) : MakeErrorResponse(result.error());
}

Status CheckHttpStatus(const HttpResponse& response) {
  if (response.status / 100 == 2) return {};
  ErrorCode code = response.status / 100 == 4 ? ErrorCode::kInvalidArgument : ErrorCode::kIo;
  const auto* mapping = std::ranges::find(kErrorMappings, response.status, &ErrorMapping::status);
  if (mapping != kErrorMappings.end()) code = mapping->code;
  const auto detail = JsonReader(response.body).GetString("detail", response.body.size());
  return MakeError(code, "{} (HTTP {})", detail ? *detail : GetReasonPhrase(response.status),
                   response.status);
}

std::string_view GetReasonPhrase(int status) {
  return obsolete_reason(boost::beast::http::int_to_status(status));
}

std::string EncodeUrlComponent(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

std::optional<std::string> FindQueryParameter(std::string_view target, std::string_view name) {
  if (target.find('?') == std::string_view::npos) return std::nullopt;
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) return std::nullopt;
  for (const auto& parameter : url->encoded_params()) {
    if (parameter.key != name) continue;
    boost::urls::encoding_opts options;
    options.space_as_plus = true;
    return parameter.value.decode(options);
  }
  return std::nullopt;
}

Result<std::optional<int64_t>> FindIntegerParameter(std::string_view target, std::string_view name,
                                                    int64_t min, int64_t max) {
  const std::optional<std::string> text = FindQueryParameter(target, name);
  if (!text) return std::optional<int64_t>();
  const std::optional<int64_t> number = ParseNumber<int64_t>(*text);
  if (!number || *number < min || *number > max) {
    return MakeInvalidArgument("{} must be an integer from {} to {}, not {}", name, min, max,
                               QuoteText(*text));
  }
  return number;
}

Result<UrlParts> SplitUrl(std::string_view url) {
  const auto parsed = boost::urls::parse_uri(url);
  const bool is_https = parsed && parsed->scheme_id() == boost::urls::scheme::https;
  if (!parsed || (!is_https && parsed->scheme_id() != boost::urls::scheme::http) ||
      parsed->encoded_host().empty()) {
    return MakeInvalidArgument("\"{}\" is not a URL of the form http[s]://HOST[:PORT]", url);
  }
  std::string_view port = is_https ? "443" : "80";
  if (!parsed->port().empty()) port = parsed->port();
  UrlParts parts{.address = fmt::format("{}:{}", std::string_view(parsed->encoded_host()), port),
                 .target = std::string(parsed->encoded_target()),
                 .is_https = is_https};
  parts.base_url = (is_https ? "https://" : "http://") + parts.address;
  if (!parts.target.starts_with('/')) parts.target = '/' + parts.target;
  return parts;
}

std::string GetPathPrefix(const UrlParts& url) {
  const std::string path = url.target.substr(0, url.target.find_first_of("?#"));
  return path.substr(0, path.find_last_not_of('/') + 1);
}

bool IsReadRequest(const HttpRequest& request) {
  return request.method == "GET" || request.method == "HEAD";
}

std::optional<HttpResponse> EvaluatePreconditions(const HttpRequest& request) {
  const HttpHeaders& headers = request.headers;
  if (headers.Count("If-Match") > 0 && headers.Get("If-Match") != "*") {
    return MakeProblemResponse(412, "precondition_failed",
                               "If-Match cannot match: the resource has no entity tag");
  }
  if (headers.Get("If-None-Match") != "*") return std::nullopt;
  if (IsReadRequest(request)) return MakeEmptyResponse(304);
  return MakeProblemResponse(412, "precondition_failed", "If-None-Match: * matches the resource");
}

std::optional<HttpByteRange> FindByteRange(const HttpRequest& request) {
  // RFC 9110, sections 14.2 and 13.1.5. No response has a validator that If-Range could match.
  if (request.method != "GET" || !request.headers.Get("If-Range").empty()) return std::nullopt;
  std::string_view text = request.headers.Get("Range");
  if (!ConsumePrefixIgnoringCase(text, "bytes=")) return std::nullopt;
  const size_t dash = text.find('-');
  const std::optional<int64_t> first = ParseNumber<int64_t>(text.substr(0, dash));
  if (!first || dash == std::string_view::npos) return std::nullopt;
  if (dash + 1 == text.size()) return HttpByteRange{.first = Bytes(*first)};
  const std::optional<int64_t> last = ParseNumber<int64_t>(text.substr(dash + 1));
  if (!last || *last < *first) return std::nullopt;
  return HttpByteRange{Bytes(*first), Bytes(*last)};
}

void AddBearerToken(HttpRequest& request, std::string_view token) {
  request.headers.Add("Authorization", fmt::format("Bearer {}", token));
}

std::string_view GetBearerToken(const HttpRequest& request) {
  std::string_view value = request.headers.Get("Authorization");
  if (!ConsumePrefixIgnoringCase(value, "Bearer ")) return {};
  return value.substr(std::min(value.find_first_not_of(' '), value.size()));
}

}  // namespace wavelength
