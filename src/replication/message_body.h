#pragma once

#include "net/http_router.h"

// Protobuf messages as HTTP bodies.
namespace wavelength {

inline constexpr char kBinaryContentType[] = "application/octet-stream";
// Of a change whose precondition does not hold.
inline constexpr int kStaleRequestStatus = 412;
// Of a message that describes the whole catalog. It is protobuf's limit.
inline constexpr Bytes kMaxCatalogMessageSize = 2_GiB - 1_B;

template <typename Message>
Result<Message> ParseMessageBody(const std::string& body) {
  Message message;
  if (message.ParseFromString(body)) return message;
  return MakeInvalidArgument("the body is not a {}", message.GetTypeName());
}

template <typename Message>
HttpResponse MakeMessageResponse(const Message& message) {
  return MakeTextResponse(kBinaryContentType, message.SerializeAsString());
}

// Adapts a task that may fail.
inline Task<HttpResponse> AwaitHttpResponse(Task<Result<HttpResponse>> task) {
  co_return ToResponse(co_await std::move(task));
}

}  // namespace wavelength
