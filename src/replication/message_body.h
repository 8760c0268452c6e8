#pragma once

#include "net/http_router.h"

// Protobuf messages as HTTP bodies.
namespace wavelength {

inline constexpr char kBinaryContentType[] = "application/octet-stream";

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
