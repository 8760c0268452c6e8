#include "ingest/release_date.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(ReleaseDateTest, IsPastOnlyInEveryReading) {
  const auto today = std::chrono::year(2027) / 3 / 10;
  for (const char* text :
       {"", "unknown", "1999", "2027", "1999-05", "1999-05-31", "2027-03-09", "20270309",
        "2027/3/9 20:15", "31.05.1999", "1/2/2027", "2/28/2027", "5 March 2026"})
    EXPECT_TRUE(IsPastReleaseDate(text, today)) << text;
  for (const char* text : {"2028", "2027-03-10T20:15Z", "2030-01-01", "20300101", "2027-11",
                           "1/4/2027", "5 December 2027", "1/2/30", "47484", "13/13/2027"})
    EXPECT_FALSE(IsPastReleaseDate(text, today)) << text;
}

}  // namespace
}  // namespace wavelength
