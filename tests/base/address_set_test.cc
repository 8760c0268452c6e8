#include "base/address_set.h"

#include <gmock/gmock.h>

namespace wavelength {
namespace {

using testing::HasSubstr;

TEST(AddressSetTest, ReadsAFileAsUsersSaveIt) {
  const AddressSet set(ParseAddressFile("\xEF\xBB\xBF# Germany\r\n\r\n10.1.0.0/16  # Berlin\r\n"
                                        "\"10.1.2.0/24\",,\r\t2001:DB8::/32;\n192.0.2.7\n"
                                        "::ffff:198.51.100.0/120\n203.0.113.5 - 203.0.113.9")
                           .value());
  for (const char* text : {"10.1.0.0", "10.1.255.255", "::ffff:10.1.3.0", "2001:db8:ffff::1",
                           "192.0.2.7", "198.51.100.255", "203.0.113.5", "203.0.113.9"}) {
    EXPECT_TRUE(set.Contains(ParseIpAddress(text).value())) << text;
  }
  for (const char* text : {"10.0.255.255", "10.2.0.0", "::10.1.0.1", "2001:db9::", "192.0.2.8",
                           "198.51.101.0", "203.0.113.4", "203.0.113.10", "::"}) {
    EXPECT_FALSE(set.Contains(ParseIpAddress(text).value())) << text;
  }
}

TEST(AddressSetTest, AnErrorNamesTheLineAndTheCause) {
  for (const auto& [line, message] : {std::pair("192.0.2.0/2", "that block starts at 192.0.0.0"),
                                      {"10.0.0.0/33", "is not an IP address"},
                                      {"10.0.0.0/-1", "is not an IP address"},
                                      {"10.0.0.0/", "is not an IP address"},
                                      {"010.0.0.1", "is not an IP address"},
                                      {"10.1", "is not an IP address"},
                                      {"10.0.0.0/8,DE", "is not an IP address"},
                                      {"10.0.0.9-10.0.0.1", "descends"},
                                      {"10.0.0.9-2001:db8::", "mixes"}}) {
    const Error error = ParseAddressFile(std::string("10.0.0.0/8\r\n\r\n") + line).error();
    EXPECT_THAT(error.message, testing::AllOf(HasSubstr("line 3"), HasSubstr(message)));
  }
}

}  // namespace
}  // namespace wavelength
