#include "territory/territory_map.h"

#include <gmock/gmock.h>

#include "base/file.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using namespace std::string_literals;

// Writes a MaxMind database with 24-bit records.
class DatabaseWriter {
 public:
  explicit DatabaseWriter(int ip_version) : ip_version_(ip_version) {}

  void AddNetwork(std::string_view first, int prefix_length, std::string_view country,
                  std::string_view key = "country") {
    IpAddress address = ParseIpAddress(first).value();
    const int end_bit = prefix_length + (IsIpv4Address(address) ? 96 : 0);
    if (IsIpv4Address(address)) address[10] = address[11] = 0;
    size_t node = 0;
    for (int bit = ip_version_ == 4 ? 96 : 0; bit < end_bit; ++bit) {
      const int side = address[bit / 8] >> (7 - bit % 8) & 1;
      if (bit + 1 == end_bit) {
        nodes_[node][side] = -1 - std::ssize(data_);
      } else {
        if (nodes_[node][side] == 0) {
          nodes_[node][side] = std::ssize(nodes_);
          nodes_.emplace_back();
        }
        node = nodes_[node][side];
      }
    }
    data_ += "\xE1" + EncodeText(key) + "\xE1" + EncodeText("iso_code") + EncodeText(country);
  }

  std::string Encode() const {
    std::string bytes;
    for (const auto& node : nodes_) {
      for (const int64_t child : node) {
        const int64_t record =
            child > 0 ? child : std::ssize(nodes_) + (child < 0 ? 15 - child : 0);
        for (const int shift : {16, 8, 0}) bytes += static_cast<char>(record >> shift);
      }
    }
    const auto encode_number = [](std::string_view key, const char* type, size_t value) {
      return EncodeText(key) + type + static_cast<char>(value >> 8) + static_cast<char>(value);
    };
    return bytes + std::string(16, '\0') + data_ + "\xAB\xCD\xEFMaxMind.com\xE9" +
           encode_number("node_count", "\xC2", nodes_.size()) +
           encode_number("record_size", "\xA2", 24) +
           encode_number("ip_version", "\xA2", ip_version_) +
           encode_number("binary_format_major_version", "\xA2", 2) +
           encode_number("binary_format_minor_version", "\xA2", 0) +
           encode_number("build_epoch", "\x02\x02", 1) + EncodeText("database_type") +
           EncodeText("Test") + EncodeText("languages") + "\x00\x04"s + EncodeText("description") +
           "\xE0";
  }

 private:
  static std::string EncodeText(std::string_view text) {
    return static_cast<char>(0x40 | text.size()) + std::string(text);
  }

  int ip_version_;
  // A child is a node's index, 0 for none, or -1 minus an offset in data_.
  std::vector<std::array<int64_t, 2>> nodes_{1};
  std::string data_;
};

class TerritoryMapTest : public testing::Test {
 protected:
  std::filesystem::path WriteFile(const std::string& name, const std::string& contents) const {
    WriteFileAtomically(directory_.path() / name, contents, {.sync = false}).value();
    return directory_.path() / name;
  }

  static std::string EncodeDatabase(int ip_version) {
    DatabaseWriter writer(ip_version);
    writer.AddNetwork("192.0.2.0", 25, "DE");
    writer.AddNetwork("192.0.2.128", 25, "AT");
    writer.AddNetwork("255.255.255.255", 32, "DE");
    writer.AddNetwork("198.51.100.0", 24, "DE", "registered_country");
    if (ip_version == 6) writer.AddNetwork("2001:db8::", 32, "DE");
    return writer.Encode();
  }

  static std::string GetLoadError(const TerritoryConfig& territory) {
    return TerritoryMap::Load({territory}).error().message;
  }

  const TemporaryDirectory directory_ = TemporaryDirectory::Create().value();
};

TEST_F(TerritoryMapTest, UnitesSubnetsFilesAndCountries) {
  for (const int ip_version : {4, 6}) {
    const auto database = WriteFile("countries.mmdb", EncodeDatabase(ip_version));
    const TerritoryMap map =
        TerritoryMap::Load(
            {{"de", {"10.0.0.0/8"}, WriteFile("de.txt", "fd00::/8"), database, {"de"}},
             {.name = "dach", .maxmind_file = database, .countries = {"AT", "DE"}}})
            .value();
    std::filesystem::resize_file(database, 0);
    for (const char* ip : {"192.0.2.0", "::ffff:192.0.2.127", "255.255.255.255"})
      EXPECT_THAT(map.ListTerritories(ip), ElementsAre("dach", "de")) << ip;
    EXPECT_THAT(map.ListTerritories("192.0.2.128"), ElementsAre("dach"));
    for (const char* ip : {"10.9.8.7", "fd00::1"})
      EXPECT_THAT(map.ListTerritories(ip), ElementsAre("de"));
    for (const char* ip : {"192.0.1.255", "192.0.3.0", "198.51.100.1", "2001:db9::", "", "de"})
      EXPECT_THAT(map.ListTerritories(ip), ElementsAre()) << ip;
    EXPECT_EQ(map.Contains("de", "2001:db8:ffff::1"), ip_version == 6);
    EXPECT_FALSE(map.Contains("fr", "192.0.2.0"));
  }
}

TEST_F(TerritoryMapTest, RefusesAFileThatItCannotUse) {
  const std::string database = EncodeDatabase(6);
  const auto get_database_error = [&](const std::string& contents, const char* country = "DE") {
    return GetLoadError(
        {.name = "de", .maxmind_file = WriteFile("a.mmdb", contents), .countries = {country}});
  };
  EXPECT_THAT(get_database_error(database, "UK"), HasSubstr("country.iso_code \"UK\""));
  for (const std::string& contents :
       {""s, "10.0.0.0/8"s, database.substr(0, database.size() / 2),
        "\x7F\xFF\xFF" + database.substr(3), "\x00\x00\x01\x00\x00\x00"s + database.substr(6)}) {
    EXPECT_THAT(get_database_error(contents), HasSubstr("a.mmdb: not a readable MaxMind database"));
  }
  EXPECT_THAT(GetLoadError({.name = "de", .subnet_file = WriteFile("a.txt", "# Germany\n")}),
              HasSubstr("lists no address"));
  EXPECT_THAT(GetLoadError({.name = "de", .subnet_file = WriteFile("a.txt", "\nGermany\n")}),
              HasSubstr("a.txt: line 2"));
  EXPECT_THAT(GetLoadError({.name = "de", .subnet_file = directory_.path() / "missing"}),
              HasSubstr("missing"));
}

}  // namespace
}  // namespace wavelength
