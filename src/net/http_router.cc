#include "net/http_router.h"

#include <algorithm>
#include <boost/url/pct_string_view.hpp>

namespace wavelength {
namespace {

constexpr int kMaxBlockingCallCount = 128;  // For each server thread.
constexpr Duration kMaxUnattendedAge = 200ms;

// Removes the first segment of `path`, and returns it with its leading slash.
std::string_view PopSegment(std::string_view& path) {
  const std::string_view segment = path.substr(0, path.find('/', 1));
  path.remove_prefix(segment.size());
  return segment;
}

// Returns the decoded segments that the placeholders match.
std::optional<std::vector<std::string>> MatchPattern(std::string_view pattern,
                                                     std::string_view target) {
  std::string_view path = target.substr(0, target.find('?'));
  std::vector<std::string> parameters;
  while (!pattern.empty() && !path.empty()) {
    const std::string_view expected = PopSegment(pattern);
    const std::string_view actual = PopSegment(path);
    if (!expected.starts_with("/{")) {
      if (actual != expected) return std::nullopt;
      continue;
    }
    const auto encoded = boost::urls::make_pct_string_view(actual.substr(1));
    if (!encoded || encoded->empty()) return std::nullopt;
    parameters.push_back(encoded->decode());
  }
  if (!pattern.empty() || !path.empty()) return std::nullopt;
  return parameters;
}

Task<HttpResponse> ReturnResponse(HttpResponse response) { co_return response; }

Task<HttpResponse> CallInBackground(
    const std::function<Result<HttpResponse>(const ServerRequest&)>& function,
    const ServerRequest& request) {
  thread_local int call_count = 0;
  HttpResponse response;
  const std::function<void()> call = [&] { response = ToResponse(function(request)); };
  if (call_count == kMaxBlockingCallCount) {
    co_return MakeOverloadResponse("too many requests of this kind are in progress");
  }
  ++call_count;
  try {
    co_await RunInBackground(call);
  } catch (const std::exception&) {
    --call_count;
    throw;
  }
  --call_count;
  co_return response;
}

}  // namespace

bool IsFreshWrite(ServerRequest& request) {
  return request.method != "GET" && request.GetAge() < kMaxUnattendedAge;
}

HttpResponse MakeOverloadResponse(std::string_view detail) {
  HttpResponse response = MakeProblemResponse(503, "overloaded", detail);
  response.headers.Add("Retry-After", "1");
  return response;
}

HttpHandler MakeSyncHandler(std::function<HttpResponse(ServerRequest&)> function) {
  return [function = std::move(function)](ServerRequest& request) {
    return ReturnResponse(function(request));
  };
}

HttpHandler MakeBlockingHandler(
    std::function<Result<HttpResponse>(const ServerRequest&)> function) {
  return std::bind_front(CallInBackground, std::move(function));
}

bool HttpRouter::AuthorizeRequest(const Route& route, const ServerRequest& request) const {
  const std::optional<BearerTokens>& tokens = route.options.bearer_token;
  if (!tokens || tokens->AcceptsToken(GetBearerToken(request))) return true;
  if (refusal_listener_) refusal_listener_(request);
  return false;
}

void HttpRouter::AddRoute(std::string method, std::string pattern, HttpHandler handler,
                          RouteOptions options) {
  routes_.push_back(
      {std::move(method), std::move(pattern), std::move(handler), std::move(options)});
}

const HttpRouter::Route* HttpRouter::FindRoute(ServerRequest& request) const {
  for (const Route& route : routes_) {
    if (route.method != request.method && !(route.method == "GET" && request.method == "HEAD")) {
      continue;
    }
    if (auto parameters = MatchPattern(route.pattern, request.target)) {
      request.path_parameters = std::move(*parameters);
      return &route;
    }
  }
  return nullptr;
}

std::string HttpRouter::ListAllowedMethods(std::string_view target) const {
  std::vector<std::string_view> methods;
  for (const Route& route : routes_) {
    if (!MatchPattern(route.pattern, target) || std::ranges::count(methods, route.method) > 0)
      continue;
    methods.emplace_back(route.method);
    if (route.method == "GET") methods.emplace_back("HEAD");
  }
  return fmt::to_string(fmt::join(methods, ", "));
}

}  // namespace wavelength
