#include "protocol/relayed_call_codec.h"

#include <algorithm>

#include "protocol/viewer_routes.h"

namespace wavelength {
namespace {

void AddField(std::string_view name, std::string_view value, auto& message) {
  pb::HttpField& field = *message.add_fields();
  field.set_name(name.data(), name.size());
  field.set_value(value.data(), value.size());
}

}  // namespace

pb::RelayedRequest EncodeRelayedRequest(const HttpRequest& request) {
  pb::RelayedRequest message;
  message.set_method(request.method);
  message.set_target(request.target);
  message.set_body(request.body);
  for (const char* name : kForwardedFieldNames) {
    if (const std::string_view value = request.headers.Get(name); !value.empty()) {
      AddField(name, value, message);
    }
  }
  return message;
}

HttpRequest DecodeRelayedRequest(pb::RelayedRequest message) {
  HttpRequest request{.method = std::move(*message.mutable_method()),
                      .target = std::move(*message.mutable_target()),
                      .body = std::move(*message.mutable_body())};
  for (pb::HttpField& field : *message.mutable_fields()) {
    if (std::ranges::count(kForwardedFieldNames, field.name()) == 0) continue;
    request.headers.Add(std::move(*field.mutable_name()), std::move(*field.mutable_value()));
  }
  return request;
}

pb::RelayedResponse EncodeRelayedResponse(uint64_t id, HttpResponse response) {
  pb::RelayedResponse message;
  message.set_id(id);
  message.set_status(response.status);
  message.set_body(std::move(response.body));
  for (const auto& [name, value] : response.headers) AddField(name, value, message);
  return message;
}

HttpResponse DecodeRelayedResponse(pb::RelayedResponse message) {
  HttpResponse response{.status = message.status(), .body = std::move(*message.mutable_body())};
  for (pb::HttpField& field : *message.mutable_fields()) {
    response.headers.Add(std::move(*field.mutable_name()), std::move(*field.mutable_value()));
  }
  return response;
}

}  // namespace wavelength
