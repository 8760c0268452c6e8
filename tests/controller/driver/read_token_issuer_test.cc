#include "controller/driver/read_token_issuer.h"

#include <gtest/gtest.h>

#include "base/file.h"

namespace wavelength {
namespace {

TEST(ReadTokenIssuerTest, OriginsServeTokenlessNodesOnlyWhileOneIsConnected) {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  const std::filesystem::path secret_file = directory.path() / "secret";
  WriteFileAtomically(secret_file, KeyTree::Generate().Format()).value();
  ReadTokenIssuer issuer(ClusterSecret::Load(secret_file, {"/"}).value());
  const auto add_node = [&](ConnectionId connection, pb::NodeRole role, bool uses_read_tokens) {
    pb::NodeHello hello;
    hello.set_role(role);
    hello.set_uses_read_tokens(uses_read_tokens);
    issuer.AddConnection(connection, hello);
  };
  const auto has_tokenless_nodes = [&] {
    std::string output;
    issuer.AppendTokens(1, {}, output);
    pb::NodeCommand command;
    return command.ParseFromString(output) && command.has_tokenless_nodes();
  };

  add_node(1, pb::ROLE_ORIGIN, true);
  add_node(2, pb::ROLE_RELAY, true);
  EXPECT_FALSE(has_tokenless_nodes());
  for (const pb::NodeRole role : {pb::ROLE_RELAY, pb::ROLE_ORIGIN}) {
    add_node(3, role, false);
    EXPECT_TRUE(has_tokenless_nodes());
    issuer.RemoveConnection(3);
    EXPECT_FALSE(has_tokenless_nodes());
  }
}

}  // namespace
}  // namespace wavelength
