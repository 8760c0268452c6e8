#include "controller/driver/node_authorizer.h"

#include "base/quoted_text.h"

namespace wavelength {

Status NodeAuthorizer::AuthenticateMessage(const pb::NodeMessage& message) {
  if (message.has_hello()) {
    if (!peer_.HasKey(FormatNodeKeyPath(shard_, message.hello()))) {
      return MakeError(ErrorCode::kPermissionDenied, "the peer at {} lacks the key of node {}",
                       peer_.ip, QuoteText(message.hello().name()));
    }
    node_name_ = message.hello().name();
  }
  if (node_name_.empty()) return MakeInvalidArgument("the peer at {} has sent no hello", peer_.ip);
  return {};
}

}  // namespace wavelength
