#include "net/trusted_proxies.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

Result<std::string> ResolveFields(const char* connection_ip,
                                  const std::vector<std::string>& values) {
  HttpHeaders headers;
  for (const std::string& value : values) headers.Add("x-forwarded-for", value);
  return ResolveClientIp(connection_ip, headers,
                         AddressSet({ParseAddressRange("10.0.0.0/24").value()}));
}

TEST(TrustedProxiesTest, ReadsOnlyTheEntriesThatProxiesHaveWritten) {
  EXPECT_EQ(ResolveFields("192.0.2.1", {"198.51.100.1"}).value(), "192.0.2.1");
  EXPECT_EQ(ResolveFields("10.0.0.1", {}).value(), "10.0.0.1");
  EXPECT_EQ(ResolveFields("10.0.0.1", {"forged, 198.51.100.1, 192.0.2.1"}).value(), "192.0.2.1");
  EXPECT_EQ(ResolveFields("10.0.0.1", {"198.51.100.1", "192.0.2.1,10.0.0.2"}).value(), "192.0.2.1");
  EXPECT_EQ(ResolveFields("10.0.0.1", {"192.0.2.1:4711"}).value(), "192.0.2.1");
  EXPECT_EQ(ResolveFields("10.0.0.1", {"[2001:DB8::1]:4711"}).value(), "2001:db8::1");
  EXPECT_EQ(ResolveFields("::ffff:10.0.0.1", {"::ffff:192.0.2.1"}).value(), "192.0.2.1");
}

TEST(TrustedProxiesTest, NeverSubstitutesTheProxyForAnUnreadableEntry) {
  for (const char* value : {"unknown", "", "192.0.2.1,", "unknown, 10.0.0.2", "["})
    EXPECT_FALSE(ResolveFields("10.0.0.1", {value})) << value;
}

}  // namespace
}  // namespace wavelength
