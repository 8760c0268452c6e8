#include <arpa/inet.h>
#include <gtest/gtest.h>

#include "base/file.h"
#include "net/http_client.h"

namespace wavelength {
namespace {

TEST(HttpUploadTest, WritesLittleAheadOfThePeer) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  const int receive_buffer_size = 4096;
  setsockopt(listener.get(), SOL_SOCKET, SO_RCVBUF, &receive_buffer_size, sizeof(int));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t address_size = sizeof(address);
  ASSERT_EQ(bind(listener.get(), reinterpret_cast<sockaddr*>(&address), address_size), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &address_size);

  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  WriteFileAtomically(directory.path() / "file", std::string(8 << 20, 'x'), {.sync = false})
      .value();
  const HttpRequest request{"PUT", "/", {}, {}, FileBody::Open(directory.path() / "file").value()};
  const std::string url = fmt::format("http://127.0.0.1:{}", ntohs(address.sin_port));
  ASSERT_EQ(HttpClient().SendBlocking(url, request, {.timeout = 1s}).error().code,
            ErrorCode::kTimeout);

  // The closed socket still delivers all that the client has written.
  const FileDescriptor connection(accept(listener.get(), nullptr, nullptr));
  std::string buffer(64 << 10, ' ');
  ssize_t total_size = 0;
  for (ssize_t size = 0; (size = read(connection.get(), buffer.data(), buffer.size())) > 0;)
    total_size += size;
  EXPECT_GT(total_size, 0);
  EXPECT_LT(total_size, 512 << 10);
}

}  // namespace
}  // namespace wavelength
