#include "net/admitted_addresses.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(AdmittedAddressesTest, KeepsTheNewestAddressesUntilTheyAreRemoved) {
  AdmittedAddresses addresses(2);
  for (const char* ip : {"::1", "::2", "::3", "::4", "::5"}) addresses.Add(ip);
  EXPECT_FALSE(addresses.Contains("::2"));
  for (const char* ip : {"::4", "::5"}) {
    EXPECT_TRUE(addresses.Contains(ip));
    addresses.Remove(ip);
    EXPECT_FALSE(addresses.Contains(ip));
  }
}

}  // namespace
}  // namespace wavelength
