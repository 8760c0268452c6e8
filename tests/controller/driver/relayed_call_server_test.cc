#include "controller/driver/relayed/relayed_call_server.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <array>
#include <latch>
#include <map>
#include <thread>

#include "protocol/api_codec.h"
#include "protocol/relayed_call_codec.h"

namespace wavelength {
namespace {

std::string EncodeCall(uint64_t id, const std::string& target) {
  pb::RelayedCall call;
  call.set_id(id);
  *call.mutable_request() = EncodeRelayedRequest({.method = "POST", .target = target});
  return call.SerializeAsString();
}

Task<> RunConnection(std::shared_ptr<RpcConnection> connection, StreamSocket socket) {
  const RpcConnection::MessageHandler ignore_message = [](std::string_view) { return Status(); };
  co_await connection->Run(std::move(socket), ignore_message);
}

// By call ID. Returns fewer than `count` if the connection fails.
std::map<uint64_t, HttpResponse> ReceiveResponses(std::shared_ptr<RpcConnection> sender,
                                                  size_t count) {
  std::array<int, 2> descriptors{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
  const EventLoop loop("sender");
  SpawnTask(loop.executor(),
            RunConnection(std::move(sender), StreamSocket(FileDescriptor(descriptors[0]))));
  std::map<uint64_t, HttpResponse> responses;
  const RpcConnection::MessageHandler add_response = [&](std::string_view data) {
    pb::RelayedResponse message;
    EXPECT_TRUE(message.ParseFromString(std::string(data)));
    if (message.id() != 0) responses[message.id()] = DecodeRelayedResponse(message);
    return responses.size() < count ? Status() : MakeError(ErrorCode::kIo, "all received");
  };
  RpcConnection receiver;
  RunBlocking(receiver.Run(StreamSocket(FileDescriptor(descriptors[1])), add_response));
  return responses;
}

TEST(RelayedCallServerTest, ShedsOnlyThePlaysThatWaitedInItsQueue) {
  std::latch queue_delay_elapsed(1);
  const HttpHandler handler = MakeSyncHandler([&](ServerRequest&) {
    queue_delay_elapsed.wait();
    return MakeEmptyResponse(204);
  });
  HttpRouter router;
  router.AddRoute("POST", "/v1/streams", handler);
  router.AddRoute("POST", "/v1/streams/{id}/heartbeat", handler);
  RelayDirectory directory;
  RelayedCallServer server(router, "", /*thread_count=*/1, directory);
  const auto connection = std::make_shared<RpcConnection>();
  const RpcConnection::MessageHandler handle_call = server.OpenSession({}, connection);

  EXPECT_TRUE(handle_call(EncodeCall(1, "/v1/streams/a/heartbeat")));  // Blocks the thread.
  EXPECT_TRUE(handle_call(EncodeCall(2, "/v1/streams")));
  EXPECT_TRUE(handle_call(EncodeCall(3, "/v1/streams?with_media=1")));
  EXPECT_TRUE(handle_call(EncodeCall(4, "/v1/streams/b/heartbeat")));
  std::this_thread::sleep_for(600ms);
  queue_delay_elapsed.count_down();

  const std::map<uint64_t, HttpResponse> responses = ReceiveResponses(connection, 4);
  for (const uint64_t id : {1, 4}) EXPECT_EQ(responses.at(id).status, 204);
  for (const uint64_t id : {2, 3}) {
    ASSERT_EQ(responses.at(id).status, 503);
    EXPECT_EQ(DecodeStreamReply(responses.at(id)).value().stream.problem.value().reason,
              ProblemReason::kOverloaded);
  }
}

}  // namespace
}  // namespace wavelength
