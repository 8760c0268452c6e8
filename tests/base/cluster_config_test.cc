#include "base/cluster_config.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/file.h"
#include "base/unit_text.h"

namespace wavelength {
namespace {

using ::testing::HasSubstr;

const std::string kConfigText = R"(secret_file = "secret"
operator_token_file = "/keys/token"
byte_scale = 0.5
[admission]
policy = "profile"
[[region]]
name = "north"
subnets = ["10.1.0.0/16", "fd00::/8"]
[[store]]
name = "store-0"
data_directory = "data/store"
http_port = 7000
client_port = 7001
peer_port = 7002
[[controller]]
name = "controller-0"
host = "fd00::1"
data_directory = "data/controller"
http_port = 7010
control_port = 7011
[[relay]]
name = "relay-0"
region = "north"
public_url = "https://video.example/"
http_port = 7020
probe_port = 7021
ingress = 1234567891
egress = "2.5 Gb/s"
buffer = "4 GiB"
)";

Result<ClusterConfig> ParseModifiedConfig(std::string_view original, std::string_view replacement) {
  return ParseClusterConfig(boost::replace_all_copy(kConfigText, original, replacement), "/base");
}

TEST(ClusterConfigTest, RefusesAnIncompleteTerritory) {
  for (const auto& [keys, message] :
       {std::pair("name = 'de'", "needs subnets"),
        {"name = 'All'\nsubnet_file = 'a'", "reserves that name"},
        {"name = 'de'\ncountries = ['DE']", "maxmind_file"},
        {"name = 'de'\nsubnets = ['10.0.0.0/8']\nmaxmind_file = 'a'", "countries"},
        {"name = 'de'\nsubnets = ['10.1.0.0/8']", "bits set past its prefix length"}}) {
    const auto config = ParseClusterConfig(kConfigText + "[[territory]]\n" + keys, "/base");
    EXPECT_THAT(config.error().message, HasSubstr(message));
  }
}

TEST(ClusterConfigTest, RefusesSitesThatDifferOnlyInLetterCase) {
  std::string text(kConfigText);
  for (const char* site : {"east", "East"}) {
    text += fmt::format(
        "[[origin]]\nname = '{0}-origin'\nsite = '{0}'\ndata_directory = '{0}'\nhttp_port = 1\n"
        "probe_port = 2\ndata_port = 3\negress = '1 Gb/s'\n",
        site);
  }
  EXPECT_THAT(ParseClusterConfig(text, "/base").error().message, HasSubstr("only in letter case"));
}

TEST(ClusterConfigTest, ParsesUnitsPathsAndDefaults) {
  const ClusterConfig config = ParseClusterConfig(kConfigText, "/base").value();
  EXPECT_EQ(config.secret_file, "/base/secret");
  EXPECT_EQ(config.operator_token_file, "/keys/token");
  EXPECT_EQ(config.admission.policy, AdmissionPolicy::kProfile);
  EXPECT_EQ(config.admission.byte_scale, 0.5);
  const RelayConfig& relay = config.relays.at(0);
  EXPECT_EQ(relay.egress, 2500_Mbps);
  EXPECT_EQ(relay.buffer_size, 4_GiB);
  EXPECT_EQ(relay.bind_address, "127.0.0.1");
  EXPECT_EQ(config.GetPublicUrl(relay), "https://video.example");
  EXPECT_EQ(config.GetPublicUrl(config.controllers.at(0)), "http://[fd00::1]:7010");
}

TEST(ClusterConfigTest, IgnoresTheRemovedZeroCopyKey) {
  for (const char* value : {"false", "true"}) {
    const auto config =
        ParseClusterConfig(kConfigText + "unsafe_local_zero_copy = " + value, "/base");
    EXPECT_THAT(FormatClusterConfig(config.value()), testing::Not(HasSubstr("zero_copy")));
  }
}

TEST(ClusterConfigTest, FormattingKeepsExactValues) {
  ClusterConfig config = ParseClusterConfig(kConfigText, "/base").value();
  config.tls = {"/a \"quoted\"\\path\n/é.pem", "/node.pem", "/node.key"};
  const ClusterConfig copy = ParseClusterConfig(FormatClusterConfig(config), "/other").value();
  EXPECT_EQ(copy.tls->ca_file, config.tls->ca_file);
  EXPECT_EQ(copy.relays.at(0).ingress, Rate(1234567891));
  EXPECT_EQ(FormatClusterConfig(copy), FormatClusterConfig(config));
}

TEST(ClusterConfigTest, AcceptsWindowsTextAndAnyLetterCase) {
  std::string text = "\xEF\xBB\xBF" + boost::replace_all_copy(kConfigText, "\n", "\r\n");
  boost::replace_all(text, R"(policy = "profile")", R"(Policy = "PROFILE")");
  EXPECT_EQ(FormatClusterConfig(ParseClusterConfig(text, "/base").value()),
            FormatClusterConfig(ParseClusterConfig(kConfigText, "/base").value()));
}

TEST(ClusterConfigTest, ErrorsNameTheKeyAndValue) {
  const std::vector<std::array<std::string_view, 3>> cases = {
      {"egress =", "egres =", "line 28: unknown key relay[0].egres"},
      {"7020", "70200", "line 25: relay[0].http_port = 70200: must be at most 65535"},
      {"\"4 GiB\"", "\"lots\"", "relay[0].buffer = \"lots\""},
      {"0.5", "nan", "byte_scale = nan"},
      {"\"profile\"", "\"best\"", "admission.policy = \"best\": expected one of: peak, profile"},
      {"secret_file = \"secret\"", "", "secret_file is required"},
      {"10.1.0.0/16", "10.1.0.0/40", "\"10.1.0.0/40\" is not a CIDR block"},
      {"\"relay-0\"", "\"../x\"", "relay[0].name = \"../x\""},
      {"\"relay-0\"", "\"store-0\"", "two nodes have name = \"store-0\""},
      {"region = \"north\"", "region = \"south\"", "no region named \"south\""},
      {"control_port = 7011", "control_port = 7011\nshard = 1", "no controller has shard = 0"},
      {"subnets =", "fallback_regions = [\"west\"]\nsubnets =",
       "fallback_regions: the configuration has no region named \"west\""},
      {"subnets =", "fallback_regions = [\"north\"]\nsubnets =", "a region cannot list itself"},
      {"[[store]]",
       "[[region]]\nname = \"west\"\nshard = 1\nfallback_regions = [\"north\"]\n[[store]]",
       "\"north\" has shard = 0; expected shard = 1"},
      {"egress =", "failure_domain = \"rack 1\"\negress =", "relay[0].failure_domain = \"rack 1\""},
      {"[[relay]]", "[relay]", "expected [[relay]] tables"},
      {"byte_scale = ", "byte_scale ", "line 3"},
  };
  for (const auto& [original, replacement, expected] : cases) {
    EXPECT_THAT(ParseModifiedConfig(original, replacement).error().message, HasSubstr(expected));
  }
}

TEST(ClusterConfigTest, TrimsSecretsAndRefusesShortOnes) {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  const std::filesystem::path path = directory.path() / "secret";
  WriteFileAtomically(path, "0123456789abcdef\r\n").value();
  EXPECT_EQ(ReadSecretFile(path).value(), "0123456789abcdef");
  WriteFileAtomically(path, "short\n").value();
  EXPECT_THAT(ReadSecretFile(path).error().message, HasSubstr("has 5 characters"));
}

}  // namespace
}  // namespace wavelength
