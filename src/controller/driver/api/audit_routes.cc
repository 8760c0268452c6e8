#include <google/protobuf/util/delimited_message_util.h>

#include <boost/algorithm/string.hpp>

#include "base/number_text.h"
#include "base/quoted_text.h"
#include "controller/driver/api/api_context.h"
#include "controller/driver/audit/event_query.h"
#include "protocol/api_codec.h"
#include "protocol/json_reader.h"
#include "protocol/json_text.h"
#include "protocol/time_text.h"

namespace wavelength {
namespace {

namespace json = boost::json;
namespace protobuf = google::protobuf;

constexpr int64_t kMaxEventCount = 1000;
// A reply takes several times its size of heap, which the allocator keeps; see journal/soak.md.
constexpr size_t kLogPageSize = 480 << 10;

// The last event that the earlier pages had of each shard: "SHARD.SEQUENCE.INDEX", joined by dots.
using EventCursor = std::map<uint32_t, EventPosition>;
// The sequence of this entry is the creation time of the store.
constexpr uint32_t kStoreCursorKey = INT32_MAX;

Result<EventCursor> ParseCursor(const std::string& text) {
  std::vector<std::string> parts;
  if (!text.empty()) boost::split(parts, text, boost::is_any_of("."));
  EventCursor cursor;
  for (size_t i = 0; i < parts.size(); i += 3) {
    const auto parse_part = [&](size_t index) {
      return index < parts.size() ? ParseNumber<int64_t>(parts[index]).value_or(-1) : -1;
    };
    if (std::min({parse_part(i), parse_part(i + 1), parse_part(i + 2)}) < 0) {
      return MakeInvalidArgument("cursor {} is not from an earlier page", QuoteText(text));
    }
    cursor[parse_part(i)] = {static_cast<uint64_t>(parse_part(i + 1)),
                             static_cast<int>(parse_part(i + 2))};
  }
  return cursor;
}

std::string FormatCursor(const EventCursor& cursor) {
  std::vector<std::string> parts;
  for (const auto& [shard, position] : cursor) {
    parts.push_back(fmt::format("{}.{}.{}", shard, position.sequence, position.index));
  }
  return boost::join(parts, ".");
}

// Fails if `cursor` is of another store, and otherwise adds this store to it unless it is empty.
Status BindCursorToStore(const StoreFence& fence, EventCursor& cursor) {
  const auto creation_time_us =
      static_cast<uint64_t>(fence.GetIdentity().value_or(pb::StoreIdentity()).creation_time_us());
  if (cursor.empty() || creation_time_us == 0) return {};
  const auto entry = cursor.try_emplace(kStoreCursorKey, EventPosition{creation_time_us, 0}).first;
  if (entry->second.sequence == creation_time_us) return {};
  return MakeError(ErrorCode::kConflict,
                   "the cursor is of another store's log, as after a loss of the store; query "
                   "again without it");
}

Status ReadTimeParameter(std::string_view target, std::string_view name, Duration& time) {
  const std::optional<std::string> text = FindQueryParameter(target, name);
  if (!text) return {};
  const std::optional<Duration> parsed_time = ParseUnixTime(*text);
  if (!parsed_time) {
    return MakeInvalidArgument(
        "{} must be Unix seconds or a time like 2030-01-31T20:15:00Z, not {}", name,
        QuoteText(*text));
  }
  time = *parsed_time;
  return {};
}

// A shard that the cursor does not name then starts at the end of its log, whatever the clocks say.
bool StartsAtLogEnd(std::string_view target) {
  return FindQueryParameter(target, "since") == "now";
}

Result<EventQuery> DecodeEventQuery(std::string_view target) {
  EventQuery query{.viewer = FindQueryParameter(target, "viewer").value_or(""),
                   .type = FindQueryParameter(target, "type").value_or("")};
  if (!query.type.empty() && std::ranges::find(kEventTypes, query.type) == kEventTypes.end()) {
    return MakeInvalidArgument("type must be one of {}, not {}", fmt::join(kEventTypes, ", "),
                               QuoteText(query.type));
  }
  if (const auto text = FindQueryParameter(target, "stream")) {
    query.stream_id = ParseStreamId(*text).value_or(0);
    if (query.stream_id == 0)
      return MakeInvalidArgument("stream {} is not an ID", QuoteText(*text));
  }
  const std::string order = FindQueryParameter(target, "order").value_or("newest");
  query.is_newest_first = order == "newest";
  if (!query.is_newest_first && order != "oldest") {
    return MakeInvalidArgument("order must be newest or oldest, not {}", QuoteText(order));
  }
  if (!StartsAtLogEnd(target)) {
    WL_RETURN_IF_ERROR(ReadTimeParameter(target, "since", query.since));
  } else if (query.is_newest_first) {
    return MakeInvalidArgument("since=now requires order=oldest");
  }
  WL_RETURN_IF_ERROR(ReadTimeParameter(target, "until", query.until));
  WL_ASSIGN_OR_RETURN(const auto limit, FindIntegerParameter(target, "limit", 1, kMaxEventCount));
  query.limit = limit.value_or(query.limit);
  return query;
}

// Interleaves by time. Each argument keeps its order, even where its clock jumped backward.
json::array MergeEvents(json::array first, json::array second, const EventQuery& query) {
  json::array merged;
  auto* left = first.begin();
  auto* right = second.begin();
  while (merged.size() < query.limit && (left != first.end() || right != second.end())) {
    const bool takes_left =
        right == second.end() ||
        (left != first.end() &&
         (left->at("time").as_string() > right->at("time").as_string()) == query.is_newest_first);
    merged.push_back(std::move(takes_left ? *left++ : *right++));
  }
  return merged;
}

// One shard's part of a page. If `starts_at_end`, it has a cursor and no events.
Result<HttpResponse> QueryArchive(const ApiContext& context, const EventQuery& query,
                                  bool starts_at_end) {
  WL_RETURN_IF_ERROR(context.recorder.WaitUntilComplete(0));
  const AuditArchive& archive = context.recorder.WaitForArchive();
  const uint64_t end_sequence = context.recorder.GetState().end_sequence;
  if (query.after && query.after->sequence > end_sequence) {
    return MakeError(ErrorCode::kConflict,
                     "the cursor is at batch {}, beyond the end of shard {}'s log, as after a loss "
                     "of the store; query again without it",
                     query.after->sequence, context.self.shard);
  }
  json::object page{{"events", json::array()}};
  if (starts_at_end) {
    page["cursor"] =
        FormatCursor({{context.self.shard, {std::max<uint64_t>(end_sequence, 1) - 1, INT_MAX}}});
    return MakeJsonResponse(page);
  }
  WL_ASSIGN_OR_RETURN(page["events"], FindEvents(archive, context.formatter, query));
  SequenceRange sequences{0, end_sequence};
  if (query.after)
    (query.is_newest_first ? sequences.end : sequences.begin) = query.after->sequence;
  json::array& missing_batches = page["missing_batches"].emplace_array();
  for (const SequenceRange& gap : archive.ListGaps(sequences)) {
    missing_batches.push_back(
        {{"shard", context.self.shard}, {"first", gap.begin}, {"last", gap.end - 1}});
  }
  return MakeJsonResponse(page);
}

// The shards outside the configuration that may have had matching events within the retention.
std::vector<uint32_t> ListForeignShards(const ApiContext& context, const EventQuery& query,
                                        std::string_view target) {
  if (StartsAtLogEnd(target)) return {};
  std::vector<uint32_t> shards = context.foreign_shards.ListShardsSince(
      std::max(query.since, ReadUnixTime() - context.config.audit.retention));
  std::erase_if(shards, [&](uint32_t shard) {
    return query.stream_id != 0 && shard != GetShardOfStream(query.stream_id);
  });
  return shards;
}

Task<Result<HttpResponse>> CollectEvents(const ApiContext& context, ServerRequest& request) {
  WL_CO_ASSIGN_OR_RETURN(EventQuery query, DecodeEventQuery(request.target));
  WL_CO_ASSIGN_OR_RETURN(EventCursor cursor,
                         ParseCursor(FindQueryParameter(request.target, "cursor").value_or("")));
  WL_CO_RETURN_IF_ERROR(BindCursorToStore(context.fence, cursor));
  if (cursor.contains(context.self.shard)) query.after = cursor[context.self.shard];
  const auto starts_at_end = [&](uint32_t shard) {
    return StartsAtLogEnd(request.target) && !cursor.contains(shard);
  };
  const HttpHandler query_archive = MakeBlockingHandler(
      [&](const auto&) { return QueryArchive(context, query, starts_at_end(context.self.shard)); });

  json::array events;
  json::array unreachable_shards;
  json::array missing_batches;
  std::vector<uint32_t> shards = context.shard_router.ListShards(request);
  if (query.stream_id != 0) {
    std::erase_if(shards,
                  [&](uint32_t shard) { return shard != GetShardOfStream(query.stream_id); });
  }
  for (const uint32_t shard : shards) {
    HttpResponse response =
        co_await context.shard_router.RouteToShard(shard, request, query_archive);
    const bool is_unreachable =
        response.status == 503 &&
        JsonReader(response.body).GetString("reason") == GetReasonName(ProblemReason::kNotLeader);
    if (is_unreachable && unreachable_shards.size() + 1 < shards.size()) {
      unreachable_shards.push_back(shard);
      continue;
    }
    if (response.status != 200) co_return response;
    WL_CO_ASSIGN_OR_RETURN(json::value page, ParseJson(response.body));
    if (starts_at_end(shard)) {
      WL_CO_ASSIGN_OR_RETURN(const EventCursor end,
                             ParseCursor(page.at("cursor").as_string().c_str()));
      cursor.insert(end.begin(), end.end());
    }
    if (const json::value* gaps = page.as_object().if_contains("missing_batches")) {
      missing_batches.insert(missing_batches.end(), gaps->as_array().begin(),
                             gaps->as_array().end());
    }
    events = MergeEvents(std::move(events), std::move(page.at("events").as_array()), query);
  }
  for (const uint32_t shard : ListForeignShards(context, query, request.target))
    unreachable_shards.push_back(shard);
  for (const json::value& event : events) {
    cursor[event.at("shard").to_number<uint32_t>()] = {event.at("sequence").to_number<uint64_t>(),
                                                       event.at("index").to_number<int>()};
  }
  // The cursor may have been empty, or the store's identity unknown, before the queries.
  WL_CO_RETURN_IF_ERROR(BindCursorToStore(context.fence, cursor));
  json::object body;
  body["has_more"] = events.size() == query.limit;
  body["cursor"] = FormatCursor(cursor);
  body["shard_count"] = context.config.GetShardCount();
  body["unreachable_shards"] = std::move(unreachable_shards);
  body["missing_batches"] = std::move(missing_batches);
  body["events"] = std::move(events);
  co_return MakeJsonResponse(body);
}

Task<HttpResponse> GetEvents(const ApiContext& context, ServerRequest& request) {
  co_return ToResponse(co_await CollectEvents(context, request));
}

pb::LogBatch CopyWithoutSnapshotRecords(pb::LogBatch batch) {
  auto& records = *batch.mutable_records();
  const auto snapshot_records = std::ranges::remove_if(records, &pb::LogRecord::is_snapshot);
  records.erase(snapshot_records.begin(), snapshot_records.end());
  return batch;
}

// A query for events omits the snapshot records.
Result<std::string> SerializeBatches(const AuditArchive& archive, const BatchQuery& query) {
  std::string page;
  const auto append_batch = [&](const pb::LogBatch& batch) {
    protobuf::io::StringOutputStream stream(&page);
    if (query.key == kAnyEventKey &&
        std::ranges::any_of(batch.records(), &pb::LogRecord::is_snapshot)) {
      protobuf::util::SerializeDelimitedToZeroCopyStream(CopyWithoutSnapshotRecords(batch),
                                                         &stream);
    } else {
      protobuf::util::SerializeDelimitedToZeroCopyStream(batch, &stream);
    }
    return page.size() < kLogPageSize;
  };
  WL_RETURN_IF_ERROR(archive.VisitBatches(query, append_batch));
  return page;
}

// A page skips no batch that may yet be fetched, and is empty only at the end of the range or log.
Result<std::string> SerializeCompletePage(AuditRecorder& recorder, BatchQuery query) {
  const AuditArchive& archive = recorder.WaitForArchive();
  const auto [begin, end] = query.sequences;
  query.sequences.end = std::min(end, recorder.FindCompleteEnd(begin));
  WL_ASSIGN_OR_RETURN(std::string page, SerializeBatches(archive, query));
  if (page.size() >= kLogPageSize || query.sequences.end == end) return page;
  WL_RETURN_IF_ERROR(recorder.WaitUntilComplete(begin));
  query.sequences.end = std::min(end, recorder.FindCompleteEnd(begin));
  return SerializeBatches(archive, query);
}

Result<HttpResponse> ReadLogPage(AuditRecorder& recorder, bool is_local,
                                 const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const auto after, FindIntegerParameter(request.target, "after"));
  WL_ASSIGN_OR_RETURN(const auto before, FindIntegerParameter(request.target, "before"));
  BatchQuery query{.sequences = {static_cast<uint64_t>(after.value_or(0)) + 1,
                                 static_cast<uint64_t>(before.value_or(INT64_MAX))}};
  if (FindQueryParameter(request.target, "since")) query.key = kAnyEventKey;
  WL_RETURN_IF_ERROR(ReadTimeParameter(request.target, "since", query.since));
  WL_RETURN_IF_ERROR(ReadTimeParameter(request.target, "until", query.until));
  WL_ASSIGN_OR_RETURN(std::string page, is_local
                                            ? SerializeBatches(recorder.WaitForArchive(), query)
                                            : SerializeCompletePage(recorder, query));
  return MakeTextResponse("application/octet-stream", std::move(page));
}

Task<HttpResponse> GetLog(const ApiContext& context, ServerRequest& request) {
  const auto shard =
      FindIntegerParameter(request.target, "shard", 0, context.config.GetShardCount() - 1);
  if (!shard) co_return MakeErrorResponse(shard.error());
  const bool is_local = FindQueryParameter(request.target, "local") == "1";
  const HttpHandler read_page =
      MakeBlockingHandler(std::bind_front(ReadLogPage, std::ref(context.recorder), is_local));
  const uint32_t target_shard = shard->value_or(context.self.shard);
  if (is_local && target_shard == context.self.shard) co_return co_await read_page(request);
  co_return co_await context.shard_router.RouteToShard(target_shard, request, read_page);
}

Task<HttpResponse> GetArchiveState(const ApiContext& context, ServerRequest& /*request*/) {
  co_return MakeJsonResponse(EncodeArchiveState(context.recorder.GetState()));
}

}  // namespace

void AddAuditRoutes(HttpRouter& router, const ApiContext& context) {
  for (const auto& [path, handler] :
       {std::pair("/v1/events", &GetEvents), std::pair("/v1/log", &GetLog),
        std::pair(kArchiveStatePath, &GetArchiveState)}) {
    router.AddRoute("GET", path, std::bind_front(handler, std::cref(context)),
                    {.bearer_token = context.operator_token});
  }
}

}  // namespace wavelength
