#include <boost/json/value_from.hpp>

#include "base/number_text.h"
#include "base/quoted_text.h"
#include "controller/core/calls/problems.h"
#include "controller/core/calls/rights_policy.h"
#include "controller/core/takedown_table.h"
#include "controller/driver/api/api_context.h"
#include "media/audio_track.h"
#include "media/title_files.h"
#include "protocol/api_codec.h"

namespace wavelength {
namespace {

namespace json = boost::json;

constexpr int64_t kMaxPageSize = 1000;
constexpr size_t kMaxSearchLength = 256;
constexpr Duration kRegistryWaitTimeout = 2s;
constexpr Duration kRegistryPollInterval = 20ms;

// Delays requests while the registry catches up, as after a stall of this process. Requests that
// arrive later in a long outage of the store do not wait. Thread-safe.
class RegistryWaiter {
 public:
  explicit RegistryWaiter(const ControllerTitles& titles) : titles_(titles) {}

  Task<HttpResponse> CallHandler(const HttpHandler& handler, ServerRequest& request) {
    while (MustWait()) co_await SleepFor(kRegistryPollInterval);
    co_return co_await handler(request);
  }

 private:
  bool MustWait() {
    const Instant expiry = titles_.GetRegistryExpiry();
    const Instant now = ReadClock();
    if (now < expiry) return false;
    const std::scoped_lock lock(mutex_);
    // The registry has been current since the last wait began.
    if (expiry > wait_start_) wait_start_ = now;
    return now < wait_start_ + kRegistryWaitTimeout;
  }

  const ControllerTitles& titles_;
  std::mutex mutex_;
  Instant wait_start_ = Instant::min();
};

bool IsFromOperator(const ApiContext& context, const ServerRequest& request) {
  return context.operator_token.AcceptsToken(GetBearerToken(request));
}

ViewerScope LocateViewer(const ApiContext& context, const ServerRequest& request) {
  return {context.viewer_authorizer.ListTerritories(request.peer_ip)};
}

// Reports a refusal.
std::optional<Problem> CheckRights(const ApiContext& context, const ServerRequest& request,
                                   const std::string& title_id, const ViewerScope& scope,
                                   const std::string& viewer = {}) {
  std::optional<Problem> problem = CheckTitleAccess(
      title_id, context.titles.registry().FindRights(title_id).get(), scope, ReadUnixTime());
  if (problem) context.viewer_authorizer.ReportRightsRefusal(*problem, request.peer_ip, viewer);
  return problem;
}

void AddRights(const TitleRights& rights, json::object& title) {
  if (rights.available_from) title["available_from"] = FormatWindowBound(*rights.available_from);
  if (rights.available_until) title["available_until"] = FormatWindowBound(*rights.available_until);
  if (!rights.territories.empty()) title["territories"] = json::value_from(rights.territories);
}

json::object SummarizeTitle(const ApiContext& context, const PlacedTitle& placed) {
  const Title& title = *placed.title;
  json::object summary{
      {"id", title.id()},
      {"version", FormatHexWord(title.version())},
      {"name", placed.name()},
      {"description", placed.description()},
      {"duration_s", ToSeconds(title.duration())},
      {"synthetic", placed.is_loaded ? title.is_synthetic() : !placed.has_media_files},
      {"loaded", placed.is_loaded}};
  if (const auto rights = context.titles.registry().FindRights(title.id()))
    AddRights(*rights, summary);
  return summary;
}

json::object DescribeCurvePoint(const StoredSchedule& schedule) {
  return {{"buffer_bytes", schedule.buffer_size().count()},
          {"rate_bps", schedule.curve_rate().count()}};
}

Result<HttpResponse> ListTitles(const ApiContext& context, const ServerRequest& request) {
  TitleQuery query{.search_text = FindQueryParameter(request.target, "q").value_or(""),
                   .includes_unloaded = true};
  if (query.search_text.size() > kMaxSearchLength) {
    return MakeInvalidArgument("q has {} bytes; the limit is {}", query.search_text.size(),
                               kMaxSearchLength);
  }
  WL_ASSIGN_OR_RETURN(const auto offset, FindIntegerParameter(request.target, "offset"));
  WL_ASSIGN_OR_RETURN(const auto limit,
                      FindIntegerParameter(request.target, "limit", 1, kMaxPageSize));
  query.offset = offset.value_or(query.offset);
  query.limit = limit.value_or(query.limit);
  query.excluded_ids = context.settings.ListTargets(pb::OperatorRecord::TAKE_DOWN_TITLE);
  if (!IsFromOperator(context, request)) {
    query.rights_filter = {LocateViewer(context, request).territories, ReadUnixTime()};
  }
  const TitlePage page = context.titles.registry().ListTitles(query);
  json::array titles;
  for (const auto& placed : page.titles) titles.push_back(SummarizeTitle(context, *placed));
  json::object body{{"titles", std::move(titles)}, {"total_count", page.total_count}};
  const size_t next_offset = query.offset + page.titles.size();
  if (next_offset < page.total_count) body["next_offset"] = next_offset;
  return MakeJsonResponse(body);
}

Result<HttpResponse> GetTitle(const ApiContext& context, const ServerRequest&,
                              const PlacedTitle& placed) {
  const Title& title = *placed.title;
  json::object body = SummarizeTitle(context, placed);
  body["content_hash"] = FormatHexWord(title.metadata().content_hash);
  body["frame_count"] = title.frame_count();
  body["audio_languages"] = json::value_from(title.metadata().audio_languages);
  json::array& audio_tracks = body["audio_tracks"].emplace_array();
  for (const std::string& text : title.metadata().audio_languages) {
    const AudioTrackTag tag = AudioTrackTag::Parse(text);
    audio_tracks.push_back(json::object{{"language", tag.language}, {"role", tag.role.name}});
  }
  body["subtitle_languages"] = json::value_from(title.metadata().subtitle_languages);
  body["origins"] = json::value_from(placed.origins);
  body["damaged_origins"] = json::value_from(placed.damaged_origins);
  json::array& renditions = body["renditions"].emplace_array();
  for (const Rendition& rendition : title.renditions()) {
    json::array curve;
    for (const auto& schedule : rendition.schedules())
      curve.push_back(DescribeCurvePoint(schedule));
    renditions.push_back(json::object{{"size_bytes", rendition.size().count()},
                                      {"mean_rate_bps", rendition.mean_rate().count()},
                                      {"curve", std::move(curve)}});
  }
  return MakeJsonResponse(body);
}

Result<HttpResponse> GetSchedule(const ServerRequest& request, const PlacedTitle& placed) {
  const RenditionLadder ladder = placed.title->renditions();
  WL_ASSIGN_OR_RETURN(const auto index,
                      FindIntegerParameter(request.target, "rendition", 0, std::ssize(ladder) - 1));
  const Rendition& rendition = ladder[index.value_or(0)];
  const int64_t min_buffer_size = rendition.min_buffer_size().count();
  WL_ASSIGN_OR_RETURN(const auto buffer_size,
                      FindIntegerParameter(request.target, "buffer_bytes", min_buffer_size));
  const StoredSchedule& schedule =
      rendition
          .schedules()[*rendition.FindScheduleIndex(Bytes(buffer_size.value_or(min_buffer_size)))];

  const auto describe_point = [](const auto& point) {
    return json::array{ToSeconds(point.time), point.offset.count()};
  };
  json::object body = DescribeCurvePoint(schedule);
  json::array& points = body["points"].emplace_array();
  for (size_t i = 0; i < schedule.point_count(); ++i) {
    points.push_back(describe_point(schedule.GetPoint(i)));
  }
  json::array& keyframes = body["keyframes"].emplace_array();
  for (size_t i = 0; i <= rendition.keyframes().size(); ++i) {
    keyframes.push_back(describe_point(rendition.keyframes()[i]));
  }
  return MakeJsonResponse(body);
}

Result<HttpResponse> GetSubtitles(const ApiContext& context, const ServerRequest& request,
                                  const PlacedTitle& placed) {
  if (!IsFromOperator(context, request)) {
    ViewerScope scope = LocateViewer(context, request);
    WL_ASSIGN_OR_RETURN(const std::optional<std::string> viewer,
                        context.viewer_authorizer.AuthorizeViewer(request, request.peer_ip, scope));
    if (const auto problem =
            CheckRights(context, request, placed.title->id(), scope, viewer.value_or("")))
      return EncodeProblem(*problem);
  }
  const std::string& name = request.path_parameters[1];
  const std::vector<std::string>& languages = placed.title->metadata().subtitle_languages;
  if (std::ranges::find(languages, name, GetSubtitleFileName) == languages.end()) {
    return MakeError(ErrorCode::kNotFound, "the title has no subtitles {}", QuoteText(name));
  }
  WL_RETURN_IF_ERROR(context.leaders.CheckLogIsCurrent());  // It may have missed a takedown.
  WL_ASSIGN_OR_RETURN(std::string text,
                      context.titles.ReadTitleFile(placed.title->version(), name));
  return MakeTextResponse("text/vtt; charset=utf-8", std::move(text));
}

// The query may name the version that a stream plays, which may have been replaced or removed.
std::shared_ptr<const PlacedTitle> FindTitle(const TitleRegistry& registry, const std::string& id,
                                             const ServerRequest& request) {
  const std::optional<std::string> version = FindQueryParameter(request.target, "version");
  if (!version) return registry.FindById(id);
  auto placed = registry.FindByVersion(ParseHexWord(*version).value_or(0));
  return placed && placed->title->id() == id ? placed : nullptr;
}

}  // namespace

void AddTitleRoutes(HttpRouter& router, const ApiContext& context) {
  const ControllerTitles& titles = context.titles;
  const auto add_route = [&router, waiter = std::make_shared<RegistryWaiter>(titles)](
                             const char* pattern, auto handler) {
    router.AddRoute("GET", pattern,
                    std::bind_front(&RegistryWaiter::CallHandler, waiter,
                                    MakeBlockingHandler(std::move(handler))));
  };
  const auto add_title_route = [&](const char* pattern, auto respond) {
    const auto find_title = [&context, &titles,
                             respond](const ServerRequest& request) -> Result<HttpResponse> {
      const std::string id = titles.registry().ResolveId(request.path_parameters[0]);
      // `ingest` reads a title that it replaces.
      const bool is_operator = IsFromOperator(context, request);
      if (context.settings.HasSetting(pb::OperatorRecord::TAKE_DOWN_TITLE, id) && !is_operator) {
        return EncodeProblem(MakeTakedownProblem(pb::CAUSE_TITLE_TAKEDOWN));
      }
      const bool is_current = ReadClock() < titles.GetRegistryExpiry();
      if (const auto placed = FindTitle(titles.registry(), id, request)) {
        const std::optional<Problem> problem =
            is_operator ? std::nullopt
                        : CheckRights(context, request, id, LocateViewer(context, request));
        return problem ? EncodeProblem(*problem) : respond(request, *placed);
      }
      WL_RETURN_IF_ERROR(titles.CheckReady());
      if (!FindQueryParameter(request.target, "version") && titles.registry().HasCurrentVersion(id))
        return EncodeProblem(MakeTitleReloadingProblem(id));
      if (!is_current) {
        return MakeError(ErrorCode::kUnavailable,
                         "this controller's catalog lacks title {}, but may be out of date",
                         QuoteText(id));
      }
      return EncodeProblem({ProblemReason::kUnknownTitle,
                            fmt::format("title {} is not in the catalog", QuoteText(id))});
    };
    add_route(pattern, find_title);
  };
  add_title_route("/v1/titles/{id}", std::bind_front(GetTitle, std::cref(context)));
  add_title_route("/v1/titles/{id}/schedule", GetSchedule);
  add_title_route("/v1/titles/{id}/subtitles/{file}",
                  std::bind_front(GetSubtitles, std::cref(context)));
  add_route("/v1/titles", std::bind_front(ListTitles, std::cref(context)));
  router.AddRoute("GET", "/v1/regions", MakeSyncHandler([&context](ServerRequest&) {
                    json::array names;
                    for (const auto& region : context.config.regions)
                      names.emplace_back(region.name);
                    return MakeJsonResponse({{"regions", std::move(names)}});
                  }));
}

}  // namespace wavelength
